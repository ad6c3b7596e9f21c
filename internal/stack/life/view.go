package life

import (
	"slices"
	"time"
)

// View is a Life at one instant.
type View struct {
	Phase Phase
	// Inside and Waiting count visits, and Entries all that the epoch has let in.
	Inside, Waiting int
	Entries         uint64
	// LastUsed counts noise too. LastVisited does not, and is zero if there has only been noise.
	LastUsed, LastVisited time.Time
	// KeptAwake says why the last idle sleep failed.
	KeptAwake string
	// Evicting says that some visits are held for an order that none can cancel.
	Evicting bool
	// Leaves says that the next epoch is to begin on another node.
	Leaves bool
	// Moves says that only a move asks for that.
	Moves bool
	// Forced says that an order waits which no visit can cancel, as that of a drain or a stop.
	Forced bool
	// Sleeping says that the stack is being saved or sealed, or holds all visits for that.
	Sleeping bool
}

// View describes the stack as of the last Step.
func (l *Life) View() View {
	e := &l.epoch
	held := e.eviction != nil && e.eviction.door != open
	visited := e.lastUsed
	if e.hadOnlyNoise() {
		visited = time.Time{}
	}
	return View{
		Phase: l.phase, Inside: l.visits.inside(), Waiting: l.visits.count[waiting], Entries: e.entries, LastUsed: later(e.lastUsed, e.lastNoise), LastVisited: visited, KeptAwake: e.keptAwake,
		Evicting: held, Sleeping: held && e.eviction.door != ajar || Saving <= l.phase && l.phase <= Sealing || e.sealed,
		Leaves: l.absence.leaves(), Moves: l.absence.handOver.isMove && !l.absence.stopping, Forced: slices.ContainsFunc(l.orders, (*order).evicts),
	}
}

// Admits reports whether a request on the route would be let in at once.
func (l *Life) Admits(route string) bool {
	verdict, _ := l.verdict(Request, route)
	return verdict == Enter
}

// IdleFor is 0 while anyone is inside.
func (v View) IdleFor(now time.Time) time.Duration {
	if v.Inside > 0 {
		return 0
	}
	return now.Sub(v.LastUsed)
}
