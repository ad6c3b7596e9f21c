package life

import "time"

// VisitID names a visit, and OrderID an order. The caller picks them: not 0, and never twice.
type (
	VisitID uint64
	OrderID uint64
)

// Task numbers an effect that takes time, and whose end is to be reported by Finished. An epoch goes by the number of its Claim.
type Task uint64

// Event is something that has happened to the stack.
type Event interface{ isEvent() }

type event struct{}

func (event) isEvent() {}

// The events.
type (
	// Tick says that time has passed.
	Tick struct{ event }

	// Arrived asks to let a visit in. It is answered by one or more Answers.
	Arrived struct {
		event
		Visit VisitID
		Kind  Kind
		// Route is the method and path of an HTTP request.
		Route string
		// MayClaim says that all which must precede a claim has been done.
		MayClaim bool
	}
	// Became changes the kind of a visit that is inside. If the new kind is exclusive, an Answer says whether it did.
	Became struct {
		event
		Visit VisitID
		Kind  Kind
	}
	// Left ends a visit, be it inside or waiting.
	Left struct {
		event
		Visit VisitID
		// Herald says that it only woke the stack, for a request that is on its way.
		Herald bool
		// Noise says that it was a probe's, a crawler's or a monitor's.
		Noise bool
	}

	// Ordered asks for a sleep. It is answered by one Done, unless it is recalled first.
	Ordered struct {
		event
		ID OrderID
		Order
	}
	// Recalled says that nobody waits for an order any more. A save that has begun goes on.
	Recalled struct {
		event
		Order OrderID
	}

	// Finished reports the end of a task, also of one that was cancelled.
	Finished struct {
		event
		Task Task
		Err  error
	}
	// Checked reports the end of a Check.
	Checked struct {
		event
		Epoch Task
		Watch Watch
	}
	// IdleSet says how long the stack stays awake after a visit, and after one that was noise. Zero there means no less.
	IdleSet struct {
		event
		Epoch            Task
		Idle, AfterNoise time.Duration
	}
	// Irrevocable comes before a TakeTurn finishes. The save that follows is one that no visit may cancel, so visits wait for it.
	Irrevocable struct {
		event
		Epoch Task
	}
	// Lost ends an epoch from outside.
	Lost struct {
		event
		Epoch Task
		Cause error
		// Sealed says that the epoch's own seal has committed.
		Sealed bool
		// GiveUp says that the fault is this node's, so the stack must find another home.
		GiveUp bool
	}
	// StoodStill says that the log has had no quorum, or has committed nothing, for longer than a visit can wait. It is repeated while that lasts.
	StoodStill struct {
		event
		Epoch Task
		Cause error
	}
	// Superseded says that this replica has stored a later epoch than the one that was given up.
	Superseded struct{ event }

	// Relieved says that another replica has the images of an epoch that is yet to be torn down.
	Relieved struct {
		event
		Epoch Task
	}
	// Copied reports the end of a Copy.
	Copied struct {
		event
		Order OrderID
		Err   error
	}
	// DrainEnded follows a hand-over that has succeeded.
	DrainEnded struct {
		event
		Order OrderID
	}
	// Rejoined says that this node votes among the members of that index.
	Rejoined struct {
		event
		Members uint64
	}
	// Forgotten says that the replica has gone from this node.
	Forgotten struct{ event }
	// NodeStops keeps any further epoch from beginning.
	NodeStops struct{ event }
)
