package host

import (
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
