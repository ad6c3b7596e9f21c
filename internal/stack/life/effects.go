package life

import (
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
)

// Effect is something that the caller must do. None may wait for a later Step before the next one starts.
type Effect interface{ isEffect() }

type effect struct{}

func (effect) isEffect() {}

// Verdict is what a visit is told.
type Verdict uint8

// The verdicts. A visit gets each at most once, and none after one that is final.
const (
	AwaitThaw  Verdict = iota + 1 // it has met a save, which is being undone
	AwaitSleep                    // it has met a sleep that it cannot cancel

	Enter
	NoEpoch // it must see to what precedes a claim, and come again
	Refused
)

// IsFinal reports whether the visit waits no longer.
func (v Verdict) IsFinal() bool { return v >= Enter }

// The effects on visits and orders.
type (
	// Answer tells a visit where it stands. Err comes with Refused.
	Answer struct {
		effect
		Visit   VisitID
		Verdict Verdict
		Err     error
	}
	// Dismiss tells a guest that its time is up.
	Dismiss struct {
		effect
		Visit VisitID
	}
	// Copy tells a hand-over that the stack has left, so that its images are final. Copied must follow.
	Copy struct {
		effect
		Order OrderID
	}
	// Done answers an order.
	Done struct {
		effect
		Order OrderID
		Err   error
	}
)

// The tasks.
type (
	// Claim begins an epoch, on what the visit has prepared.
	Claim struct {
		effect
		Task  Task
		Visit VisitID
	}
	// TakeTurn waits until the node has time for a save. The turn is held until Cancel or End.
	TakeTurn struct {
		effect
		Task Task
		// UnlessBusy has it fail with Busy if the stack has work of its own.
		UnlessBusy bool
		// Early says that it would not sleep yet, had its visits not all been noise.
		Early bool
	}
	// Clear hurries what would be in the way of a freeze, and waits until that has gone.
	Clear struct {
		effect
		Task Task
		// Versions that a deploy has replaced have Drain for their connections, and are to be gone within Within.
		Drain, Within time.Duration
		// Guests has the guests' processes ended too, and new ones refused until Cancel or End.
		Guests bool
	}
	// Draft stores and copies what it can while the stack serves, for the Save to build on. That is held until Cancel or End.
	Draft struct {
		effect
		Task Task
		// Within is the most that it may take. IsLastChance says that the Save has little more.
		Within       time.Duration
		IsLastChance bool
		// To is that of Order.
		To peer.ID
	}
	// Save freezes the stack, and makes images that match its volumes.
	Save struct {
		effect
		Task Task
		// Stop is that of Order. Hurried says that visits wait meanwhile, and Unasked that no order needs it.
		Stop, Hurried, Unasked bool
		// Spared and ForRoom are those of the orders that stop.
		Spared  []app.Part
		ForRoom *host.RoomStop
		// AfterNoise says that the epoch has had no other visits.
		AfterNoise bool
	}
	// Thaw undoes whatever the last Save did.
	Thaw struct {
		effect
		Task Task
	}
	// Seal commits what the last Save made.
	Seal struct {
		effect
		Task Task
	}
	// Recover waits until the log works again.
	Recover struct {
		effect
		Task Task
	}
	// TearDown removes all that is left of the epoch. Its error is the answer to the orders.
	TearDown struct {
		effect
		Task   Task
		Sealed bool
	}
)

// The other effects.
type (
	// Cancel cuts short a TakeTurn, Clear, Draft or Save that is out, and lets go of what those hold.
	Cancel struct{ effect }
	// CutOff tells the visits that are inside to end, though the epoch goes on.
	CutOff struct {
		effect
		Cause error
	}
	// End tells all that belongs to the epoch that it is over.
	End struct {
		effect
		Cause error
		// GiveUp is that of Lost. Superseded should follow.
		GiveUp bool
	}
	// Check runs one of the watches. Checked must follow.
	Check struct {
		effect
		Watch Watch
		InUse bool
	}
)
