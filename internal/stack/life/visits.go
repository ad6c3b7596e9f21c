package life

import (
	"errors"
	"time"
)

// Why a visit is refused.
var (
	ErrAway     = errors.New("this node is handing the stack over")
	ErrExcluded = errors.New("another deploy of this app is running, or a restore; try again when it has ended")
	ErrStuck    = errors.New("this node is stuck, perhaps on its disk")
)

// Kind is what a visit is for.
type Kind uint8

// The kinds of visit. Each keeps the stack awake while it is inside, and cancels a sleep that yields.
const (
	Request     Kind = iota
	HealthCheck      // a request for the app's health path
	Stream           // a request or tunnel that may never end by itself
	Command          // a verb that may run beside others
	Change           // a deploy or a restore
	Events           // a request whose answer may end in a moment, or never
)

// kinds has all that sets one kind of visit apart from another.
var kinds = [...]struct {
	quiet     bool // it does not put the idle sleep off
	endless   bool // if it comes during an eviction, that does not wait for it
	lasting   bool // an eviction waits for it only while others are served
	guest     bool // it has guestGrace, not RequestGrace, and only an order that insists ends it
	exclusive bool // it excludes others of its kind
}{
	Request:     {},
	HealthCheck: {quiet: true},
	Stream:      {endless: true},
	Events:      {lasting: true},
	Command:     {guest: true},
	Change:      {guest: true, exclusive: true},
}

// heraldLead is how long a request may take to follow the visit that woke the stack for it.
const heraldLead = 100 * time.Millisecond

// standing is how a visit counts.
type standing uint8

const (
	waiting standing = iota // it is not inside
	guest
	settled // it was inside before any eviction that is under way
	late    // it came during the eviction, and should end by itself
	slow    // it is late, and has a reprieve
	overdue // it is not waited for any more
	standings
)

type visit struct {
	id       VisitID
	kind     Kind
	route    string
	arrived  time.Time
	standing standing
	told     Verdict
}

type visits struct {
	byID  map[VisitID]*visit
	count [standings]int
	line  []*visit // those who wait, oldest first, and some who have left it
}

func (vs *visits) inside() int { return len(vs.byID) - vs.count[waiting] }

func (vs *visits) add(v *visit) {
	if vs.byID == nil {
		vs.byID = map[VisitID]*visit{}
	}
	vs.byID[v.id] = v
	vs.count[v.standing]++
}

func (vs *visits) remove(v *visit) {
	delete(vs.byID, v.id)
	vs.count[v.standing]--
}

func (vs *visits) rank(v *visit, next standing) {
	vs.count[v.standing]--
	vs.count[next]++
	v.standing = next
}

func (vs *visits) rankAll(from, to standing) {
	for _, v := range vs.byID {
		if v.standing == from {
			vs.rank(v, to)
		}
	}
}

// giveUpLasting is for a door behind which everybody waits.
func (vs *visits) giveUpLasting() {
	for _, v := range vs.byID {
		if v.standing == late && kinds[v.kind].lasting {
			vs.rank(v, overdue)
		}
	}
}

func (vs *visits) waits(v *visit) bool { return v.standing == waiting && vs.byID[v.id] == v }

// first returns the visit that has waited longest, or nil.
func (vs *visits) first() *visit {
	for ; len(vs.line) > 0; vs.line = vs.line[1:] {
		if vs.waits(vs.line[0]) {
			return vs.line[0]
		}
	}
	return nil
}

func (l *Life) arrive(e Arrived) {
	switch {
	case l.phase == Asleep && e.MayClaim:
		l.claim(e.Visit)
	case l.phase.HasLeft() && e.MayClaim:
		l.emit(Answer{Visit: e.Visit, Verdict: Refused, Err: ErrAway})
		return
	case l.phase == Saving && l.epoch.eviction == nil:
		l.thaw(ErrCancelled)
	}
	v := &visit{id: e.Visit, kind: e.Kind, route: e.Route, arrived: l.now}
	l.visits.add(v)
	if l.answer(v); l.visits.waits(v) {
		l.visits.line = append(l.visits.line, v)
	}
	l.epoch.wantChecks()
}

// verdict is the one answer that each phase has for a visit. It is 0 while the log is awaited.
func (l *Life) verdict(kind Kind, route string) (Verdict, error) {
	switch eviction := l.epoch.eviction; {
	case !l.phase.HasEpoch():
		return NoEpoch, nil
	case l.epoch.refusal != nil:
		return Refused, l.epoch.refusal
	case l.phase == Claiming, l.phase == Stalled:
		return 0, nil
	case l.phase == Serving, l.phase == Queuing, l.phase == Vacating && !eviction.holds(kind, route):
		return Enter, nil
	case l.phase == Thawing && eviction == nil:
		return AwaitThaw, nil
	}
	return AwaitSleep, nil
}

func (l *Life) answer(v *visit) {
	verdict, err := l.verdict(v.kind, v.route)
	switch {
	case verdict <= v.told:
		return
	case verdict == Enter:
		l.admit(v)
	case verdict.IsFinal():
		l.visits.remove(v)
	}
	v.told = verdict
	l.emit(Answer{Visit: v.id, Verdict: verdict, Err: err})
}

// answerWaiting precedes each phase's decisions, so that those who have waited get in before the next sleep begins.
func (l *Life) answerWaiting() {
	if !l.unsettled {
		return
	}
	line := l.visits.line
	l.unsettled, l.visits.line = false, nil
	for _, v := range line {
		if l.visits.waits(v) {
			l.answer(v)
		}
		if l.visits.waits(v) {
			l.visits.line = append(l.visits.line, v)
		}
	}
}

// refuseAfter turns away the visits that have waited so long in this phase.
func (l *Life) refuseAfter(patience time.Duration, err error) {
	for v := l.visits.first(); v != nil && l.reached(later(v.arrived, l.epoch.since).Add(patience)); v = l.visits.first() {
		l.visits.remove(v)
		l.emit(Answer{Visit: v.id, Verdict: Refused, Err: err})
	}
}

func (l *Life) admit(v *visit) {
	l.epoch.entries, l.epoch.heraldedUntil = l.epoch.entries+1, time.Time{}
	switch {
	case kinds[v.kind].guest:
		l.visits.rank(v, guest)
	case l.phase == Vacating:
		l.visits.rank(v, late)
	default:
		l.visits.rank(v, settled)
	}
}

func (l *Life) become(e Became) {
	v := l.visits.byID[e.Visit]
	if kinds[e.Kind].exclusive {
		if err := l.exclusion(v, e.Kind); err != nil {
			l.emit(Answer{Visit: e.Visit, Verdict: Refused, Err: err})
			return
		}
		l.emit(Answer{Visit: e.Visit, Verdict: Enter})
	}
	if v == nil {
		return
	}
	if v.kind = e.Kind; kinds[v.kind].endless && (v.standing == late || v.standing == slow) {
		l.visits.rank(v, overdue)
	}
}

func (l *Life) exclusion(v *visit, kind Kind) error {
	for _, other := range l.visits.byID {
		if v != nil && other.kind == kind { // one that has outlasted its epoch can change nothing
			return ErrExcluded
		}
	}
	return nil
}

func (l *Life) leave(e Left) {
	v := l.visits.byID[e.Visit]
	if v == nil { // it has been turned away, or has outlasted its epoch
		return
	}
	if l.visits.remove(v); v.standing == waiting {
		return
	}
	switch epoch := &l.epoch; {
	case kinds[v.kind].quiet:
		if !epoch.visited && epoch.lastNoise.IsZero() { // it has woken the stack
			epoch.lastNoise = l.now
		}
	case e.Noise:
		epoch.lastNoise, epoch.uses = l.now, epoch.uses+1
	default:
		l.use()
	}
	if e.Herald {
		l.epoch.heraldedUntil = l.now.Add(heraldLead)
	}
	if v.standing == guest && l.phase == Vacating && l.epoch.eviction.door == open {
		l.clearAgain(true) // a deploy leaves an old version behind
	}
}

func (l *Life) use() {
	l.epoch.lastUsed, l.epoch.uses, l.epoch.keptAwake = l.now, l.epoch.uses+1, ""
	l.epoch.visited, l.epoch.lastNoise = true, time.Time{}
}
