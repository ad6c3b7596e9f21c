package host

import (
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/engine/proc"
	"tidewell/internal/host/link"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// serversOweAnswer reports whether the database or the cache may be at work for the app.
// One that only waits, as for BLPOP or a lock, owes nothing: that may last for ever.
func (in *Instance) serversOweAnswer(links *link.Table) bool {
	for name := range serverPorts {
		// A caller passes through these in order.
		if links.IsCalled(name) || !links.Holds(name) && in.parts[name].state().isAwaited() {
			return true
		}
		if server := in.parts[name].current(); server != nil && server.isAtWork() {
			return true
		}
	}
	return false
}

func (p *process) isAtWork() bool {
	if p.unparked != nil && !wait.Closed(p.unparked) { // a parked session looks idle, whatever it has been sent
		return true
	}
	for range 2 { // a session may be forked, or begin its statement, during the first look
		for member := range p.cell.Members() {
			if title := member.Title(); service.RunsStatement(title) || !service.IsHousekeeper(title) && member.IsAtWork() {
				return true
			}
		}
	}
	return false
}

// These mark an image of the database in which no session was at work. The second is of one that has had no visitor since its boot.
const noStatementLabel, unvisitedLabel = "runs no statement", "has had no visitor"

// runsStatement may be asked of a frozen database.
func (p *process) runsStatement() bool {
	for member := range p.cell.Members() {
		if service.RunsStatement(member.Title()) {
			return true
		}
	}
	return false
}

// hasAskedNothing reports whether the app's timers have sent no packet within the stack, and its sleep has cut off no query.
// Most wakes are like that, and so need no look at the servers' processes, nor to wait until those have been led in.
func (a *appPart) hasAskedNothing(s *start, web *process) bool {
	if slices.Contains(s.called, app.DB) {
		if db := a.in.db.current(); db == nil || db.imageLabel != noStatementLabel && db.imageLabel != unvisitedLabel || web.net.links.HadUnread(app.DB) {
			return false
		}
	}
	return s.loopback != "" && s.loopback == web.loopbackCounts()
}

// loopbackCounts returns a text that changes with each packet between the stack's parts, or none if the process is gone.
func (p *process) loopbackCounts() string {
	devices, _ := proc.Read(p.cell.Init.PID(), "net/dev")
	_, counts, _ := strings.Cut(devices, " lo:")
	counts, _, _ = strings.Cut(counts, "\n")
	return counts
}
