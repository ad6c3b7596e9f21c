package life

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
)

const (
	// RequestGrace is how long a request may go on once its stack has to leave.
	RequestGrace = 10 * time.Second
	// guestGrace is the same for commands, deploys, backups and restores.
	guestGrace = 30 * time.Second
	// briefHold is how long all requests are held for the last ones to end, before those count as slow.
	briefHold = 500 * time.Millisecond
	// maxReprieves is how often a stack that is being vacated serves on beside slow requests.
	maxReprieves = 2
	// longestDraft is for an order without a time of its own.
	longestDraft = 2 * time.Minute
	// savingShare is the part of an order's time that is kept for the save and its copy.
	savingShare = 8
)

// door is whom an eviction holds. Each wait behind it is an outage, so it shuts last, and briefly.
//
//	open ─► shut ◄─► ajar
//	  └──────────────┴─► locked
type door uint8

const (
	open   door = iota // until the settled visits, the guests and the old versions have gone, and a draft is made
	shut               // for the late visits to end
	ajar               // for the slow ones among those. Only their like is held
	locked             // for the late visits to end, or be cut off
)

type eviction struct {
	door       door
	since      time.Time // of the door's position
	reprieves  int
	heldRoutes map[string]bool
	cleared    bool // a Clear has been issued, and nothing has happened since that needs another
	drafted    bool // the same for a Draft
	draft      Task // the latest of those
	dismissed  bool // the guests' time is up
}

func (e *eviction) holds(kind Kind, route string) bool {
	switch {
	case kinds[kind].guest:
		return e.door != open || e.dismissed
	case e.door == ajar:
		return e.heldRoutes[app.WithoutIDs(route)]
	}
	return e.door != open
}

// limits are the strictest of the orders that evict.
type limits struct {
	cutoff    time.Time // when the waits for visits must be over, which could add up to more than a node's stop has
	dismissal time.Time // of the guests. It leaves half of the time to the rest
}

// never is later than any order's time.
var never = time.Unix(math.MaxInt32<<8, 0)

func (l *Life) limits() limits {
	all := limits{never, never}
	for _, o := range l.orders {
		grace := guestGrace
		if o.tried = o.tried || o.evicts(); o.evicts() && !o.By.IsZero() {
			all.cutoff = earlier(all.cutoff, o.By.Add(-o.By.Sub(o.placed)/savingShare))
			grace = min(grace, o.By.Sub(o.placed)/2)
		}
		if o.Force == Insist && !failpoint.Removed(failpoint.Grace) {
			all.dismissal = earlier(all.dismissal, o.placed.Add(grace))
		}
	}
	return all
}

// graceEnd is when a wait for requests is over. Quick ones end in any case.
func (m limits) graceEnd(since time.Time) time.Time {
	return earlier(since.Add(RequestGrace), later(m.cutoff, since.Add(briefHold)))
}

func (l *Life) vacate() {
	l.epoch.sleep, l.epoch.eviction = sleep{}, &eviction{since: l.now, heldRoutes: map[string]bool{}}
	l.moveTo(Vacating)
}

func (l *Life) vacating() {
	if !slices.ContainsFunc(l.orders, (*order).evicts) {
		l.emit(Cancel{})
		l.serveAgain(ErrCancelled)
		return
	}
	e, count, limits := l.epoch.eviction, &l.visits.count, l.limits()
	if l.onlyHolds() {
		l.holding(limits)
		return
	}
	switch e.door {
	case open:
		if l.isClear(limits) && (count[settled] == 0 || l.reached(limits.graceEnd(e.since))) && l.isDrafted(limits) {
			l.shutDoor(limits)
		}
	case shut:
		if count[late] == 0 {
			l.save()
		} else if l.reached(e.since.Add(briefHold)) {
			l.reprieve()
		}
	case ajar:
		if count[slow] == 0 || l.reached(e.since.Add(RequestGrace)) {
			l.visits.rankAll(slow, overdue)
			l.shutDoor(limits)
		}
	case locked:
		if l.visits.giveUpLasting(); count[late] == 0 || l.reached(limits.graceEnd(e.since)) {
			l.save()
		}
	}
}

func (l *Life) onlyHolds() bool {
	return !slices.ContainsFunc(l.orders, func(o *order) bool { return o.evicts() && o.Force != Hold })
}

// holding is vacating for orders that end no visit.
func (l *Life) holding(limits limits) {
	e, lasts := l.epoch.eviction, false
	switch {
	case e.door != open && l.visits.inside() == 0:
		l.save()
	case e.door != open:
		lasts = l.reached(e.since.Add(briefHold))
	case !l.isClear(limits):
	case l.visits.count[settled] > 0:
		lasts = l.reached(limits.graceEnd(e.since))
	case l.isDrafted(limits):
		l.setDoor(locked)
	}
	if lasts {
		l.answerOrders(errOutlasted, (*order).evicts)
	}
}

// isClear works towards a stack in which nothing would hold a freeze up, and reports whether it is there.
// A guest need have no process in the stack, as in a build, so one that is dismissed is not waited for.
func (l *Life) isClear(limits limits) bool {
	e := l.epoch.eviction
	if !e.dismissed && limits.dismissal != never && l.reached(limits.dismissal) {
		e.dismissed = true
		for _, id := range slices.Sorted(maps.Keys(l.visits.byID)) {
			if l.visits.byID[id].standing == guest {
				l.emit(Dismiss{Visit: id})
			}
		}
		l.clearAgain(l.visits.count[guest] > 0)
	}
	if !e.cleared && !l.working {
		e.cleared = true
		drain := RequestGrace
		if l.onlyHolds() {
			drain = guestGrace // as long as they have in any case
		}
		l.emit(Clear{Task: l.nextTask(), Drain: drain, Within: limits.cutoff.Sub(l.now), Guests: e.dismissed})
	}
	if l.visits.count[guest] > 0 && (!e.dismissed || l.working) {
		l.answerOrders(ErrGuests, func(o *order) bool { return l.reached(o.placed.Add(o.patience())) })
		return false
	}
	return !l.working
}

// isDrafted comes last before the door shuts, so that the draft is fresh. The caller has seen that no task is out.
func (l *Life) isDrafted(limits limits) bool {
	e, left := l.epoch.eviction, limits.cutoff.Sub(l.now)
	wanted := slices.ContainsFunc(l.orders, func(o *order) bool { return o.Draft }) && !l.mustStop()
	if e.drafted || !wanted || left <= 0 {
		return true
	}
	e.drafted, e.draft = true, l.nextTask()
	draft := Draft{Task: e.draft, Within: min(left, longestDraft), IsLastChance: left <= longestDraft}
	for _, o := range l.orders {
		draft.To = cmp.Or(o.To, draft.To)
	}
	l.emit(draft)
	return false
}

// clearAgain lets a Draft go on, unless it keeps a dismissed guest waiting. One that a guest has let go stale is repeated.
func (l *Life) clearAgain(forGuest bool) {
	e := l.epoch.eviction
	cancels := l.working && (l.task != e.draft || e.dismissed && forGuest)
	if e.cleared, e.drafted = false, e.drafted && !cancels && !forGuest; cancels {
		l.emit(Cancel{})
	}
}

func (l *Life) shutDoor(limits limits) {
	// Those whom a reprieve lets in must get their time too.
	if l.epoch.eviction.reprieves < maxReprieves && limits.cutoff.Sub(l.now) >= briefHold+2*RequestGrace {
		l.setDoor(shut)
	} else {
		l.setDoor(locked)
	}
}

// reprieve gives the late visits their time, and adds their routes to those that are held.
func (l *Life) reprieve() {
	e := l.epoch.eviction
	for _, v := range l.visits.byID {
		if v.standing == late {
			e.heldRoutes[app.WithoutIDs(v.route)] = true
			l.visits.rank(v, slow)
		}
	}
	e.reprieves++
	l.setDoor(ajar)
}

func (l *Life) setDoor(next door) {
	l.epoch.eviction.door, l.epoch.eviction.since, l.unsettled = next, l.now, true
}
