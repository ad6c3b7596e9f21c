package egress

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"
)

// Busy describes a connection that is at work, or returns "". Idle ones do not count.
//
// One on which the app may await an answer counts too, as does another try at a server that is down. Keepalives
// look the same, so that doubt lasts for one answerWindow after a sign of work, in the app or with that server.
func (g *Gateway) Busy() string {
	if len(g.queries) > 0 {
		return "the app awaits an answer from a name server"
	}
	g.mu.Lock()
	streams := slices.AppendSeq(slices.Collect(maps.Keys(g.streams)), maps.Keys(g.diverted))
	g.mu.Unlock()
	var unread map[[2]netip.AddrPort]int
	if len(streams) > 0 && g.opts.Unread != nil {
		unread = g.opts.Unread()
	}
	now, doubt := time.Now(), ""
	for _, s := range streams {
		isEngaged, isDown := s.server.standing(now)
		format, inDoubt := s.work(now, unread[[2]netip.AddrPort{s.inner.RemoteAddr().(*net.TCPAddr).AddrPort(), s.to}], isDown)
		if format != "" {
			return fmt.Sprintf(format, s.to)
		} else if inDoubt && (isEngaged && s.isFirstQuestion() || g.bearsDoubt(now) || isEngaged) {
			doubt = fmt.Sprintf("the app may await an answer from %s", s.to)
		}
	}
	return doubt
}

// bearsDoubt starts the window if it has not begun. Sure work does not use it up, nor does a first question, which is no keepalive.
func (g *Gateway) bearsDoubt(now time.Time) bool {
	g.doubtSince.CompareAndSwap(nil, &now)
	since := g.doubtSince.Load()
	return since == nil || now.Sub(*since) < answerWindow
}

// NoteWork says that the app has been given something to do, for which it may call out.
func (g *Gateway) NoteWork() { g.doubtSince.Store(nil) }
