package life

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
)

// Why an order fails.
var (
	ErrCancelled = errors.New("a request cancelled the sleep")
	ErrInUse     = errors.New("the stack is awake on this node")
	ErrGuests    = errors.New("the stack is busy with a deploy or a command")
)

// Force is what an order may do to the visits.
type Force uint8

// The forces.
const (
	// Yield waits for a moment without visits, and the next one cancels it.
	Yield Force = iota
	// Evict ends requests after their grace, and holds new ones. It fails beside a guest.
	Evict
	// Insist also ends guests after their grace, and tries again after a failure.
	Insist
	// IfAsleep ends nothing, and fails with ErrInUse.
	IfAsleep
	// Hold holds new visits for a moment, and ends none: it fails if some outlast that.
	Hold
)

// Order asks for a sleep. One sleep answers all the orders that wait, and is as forceful as the strongest.
type Order struct {
	Force Force
	// Stop ends the parts cleanly instead of capturing them.
	Stop bool
	// Spared lists the parts that a Stop captures all the same.
	Spared []app.Part
	// ForRoom, if set, makes a Stop one that leaves a full disk.
	ForRoom *host.RoomStop
	// Unasked says that it may as well fail, as an idle sleep may: nobody needs the stack gone.
	Unasked bool
	// UnlessFull makes a try the last if what it saved has not fitted on the disk.
	UnlessFull bool
	// Draft has an eviction begin its save while the stack still serves. It ends for the next try once the images have not fitted on the disk.
	Draft bool
	// To, if set, is to get the drafts.
	To peer.ID
	// By, if set, is when the stack must be saved and copied.
	By time.Time
	// HandOver keeps the stack away from then on, since its replica is to go from among the Members of that index.
	HandOver bool
	Members  uint64
}

const (
	// An order that insists is tried again after retryPause, for as long as a node's stop lasts by default.
	retryPause, insistFor = 500 * time.Millisecond, 80 * time.Second
)

type order struct {
	Order
	id     OrderID
	placed time.Time
	retry  time.Time
	tried  bool // the sleep that is under way is on its behalf
}

func (o *order) evicts() bool { return o.Force == Evict || o.Force == Insist || o.Force == Hold }

// patience is how long the order waits for visits that it may not end.
func (o *order) patience() time.Duration {
	if o.Force == Insist {
		return insistFor
	}
	return RequestGrace
}

func (l *Life) take(e Ordered) {
	if e.Force == IfAsleep && l.phase.HasEpoch() {
		l.emit(Done{Order: e.ID, Err: ErrInUse})
		return
	}
	if l.isOverruled(e.Order) {
		l.emit(Done{Order: e.ID, Err: errHandingOver})
		return
	}
	if earlier := l.absence.handOver.order; e.HandOver {
		l.answerOrders(errHandingOver, func(o *order) bool { return o.id == earlier })
		l.absence.handOver = handOver{order: e.ID, members: e.Members, copying: true, isMove: e.Force == Hold}
	}
	if l.absence.leaves() && l.phase != Saving && l.phase != Sealing && l.phase != Ending {
		l.answerOrders(errHandingOver, func(o *order) bool { return o.renews() })
	}
	l.orders = append(l.orders, &order{Order: e.Order, id: e.ID, placed: l.now})
}

// isOverruled lets a hand-over that is under way finish, unless it is only a move.
func (l *Life) isOverruled(o Order) bool {
	switch earlier := l.absence.handOver; {
	case o.Force == Hold:
		return earlier.order != 0
	case o.HandOver:
		return earlier.copying && !earlier.isMove
	}
	return o.renews() && l.absence.leaves() && l.phase.HasEpoch()
}

// renews reports whether the order stops parts so that they boot here again. A stack that leaves is to keep its memory.
func (o Order) renews() bool { return o.Stop && !o.HandOver }

func (l *Life) recall(id OrderID) {
	l.orders = slices.DeleteFunc(l.orders, func(o *order) bool { return o.id == id })
	l.callOff(id)
}

// answerOrders fails those that match.
func (l *Life) answerOrders(err error, matches func(*order) bool) {
	l.orders = slices.DeleteFunc(l.orders, func(o *order) bool {
		if !matches(o) {
			return false
		}
		l.callOff(o.id)
		l.emit(Done{Order: o.id, Err: err})
		l.unsettled = true
		return true
	})
}

// failSleep answers the orders that a sleep was for, but for those that try again.
func (l *Life) failSleep(err error) {
	l.answerOrders(err, func(o *order) bool {
		tried, full := o.tried, errors.Is(err, syscall.ENOSPC)
		if o.tried = false; tried && o.Force == Insist && l.now.Sub(o.placed) <= insistFor && (!full || !o.UnlessFull) {
			o.retry = l.now.Add(retryPause)
			o.Draft = o.Draft && !full
			return false
		}
		return tried
	})
}

func (l *Life) mustEvict() bool {
	return slices.ContainsFunc(l.orders, func(o *order) bool { return o.evicts() && l.reached(o.retry) })
}
