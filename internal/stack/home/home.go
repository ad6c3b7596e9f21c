// Package home decides which replica is to run a stack: whom to ask next, what to answer
// another that asks, and when a slow home gives way. It has no I/O, goroutine or clock.
//
// None of this must be right. The stack's log accepts one claim at a time, so a wrong choice costs a wait or a boot.
package home

import (
	"slices"
	"time"

	"tidewell/internal/deadline"
	"tidewell/internal/peer"
)

// How long a silent node is waited for. These weigh the wait against what a needless takeover would cost.
const (
	PatienceWithImage = 100 * time.Millisecond  // nothing: a standby has the images
	PatienceAsleep    = time.Second             // a cold start
	patienceAwake     = 1500 * time.Millisecond // a cold start, and the requests in flight

	// PatienceListedDown replaces PatienceWithImage for a node that its neighbours have given up. It may just have come back.
	PatienceListedDown = 25 * time.Millisecond
	// PatienceSoleHolder is for an owner whose images no other replica has.
	PatienceSoleHolder = deadline.SoleHolder
	// StartSkew is how long after its own start a node expects that owner to start too. It leaves half of a takeover's 10 s.
	StartSkew = 5 * time.Second
)

// Stretch gives a node more time if it has lately stalled for so long and then answered, and a takeover would cost a boot.
// A starved node's stalls have a long tail. A longer wait is of no use, as its connection is then closed.
func Stretch(patience, stall time.Duration) time.Duration {
	const stalls, longest = 8, 3 * time.Second
	if patience < PatienceAsleep {
		return patience
	}
	return max(patience, min(stalls*stall, longest))
}

// Want is what a search is for.
type Want uint8

// The wants, from the least to the most.
const (
	Look  Want = iota // only where the home is
	Enter             // an epoch, for a verb
	Wake              // a part that runs
)

// Facts are what the searching replica believes. They may change between two steps.
type Facts struct {
	Want     Want
	Self     peer.ID
	Replicas []peer.ID
	// Successors may have got the images from one of the replicas, and have its vote by now.
	Successors []peer.ID
	// Owner is 0 for a stack that has never run.
	Owner peer.ID
	// Hearsay says that this replica has not stored the owner's epoch, and so may have missed its joining too.
	Hearsay bool
	// Sealed says that the last epoch stored here is over.
	Sealed bool
	// HasImages says that this node can wake the owner's seal.
	HasImages bool
	// Ahead, if set, has records that this replica lacks.
	Ahead peer.ID
}

// Step is one stage of a search. Each is taken at most once, in this order.
type Step uint8

// The steps. A search ends early with an answer, an error that is no Refusal, or word of a newer epoch.
const (
	AskOwner       Step = iota + 1
	CatchUp             // an owner that leaves may have sealed the stack meanwhile
	AskHolders          // they have the images, and this node has not
	AskLower            // so that two replicas without images do not race
	ServeHere           // which claims the stack if need be
	AskWitness          // only the images here excused this node from getting a second word on the owner's silence
	FallBackHolder      // this node has declined
	FallBackAny

	// AwaitQuorum means that nobody answers. That says more about this node than about the owner, whose
	// stack must not be booted here. The search begins anew once there is a quorum.
	AwaitQuorum
	// Refuse ends the search with the refusal of ServeHere, or that of a replica which waits.
	Refuse
)

// Refusal is why a step found no home. Of several nodes' refusals the greatest counts.
type Refusal uint8

// The refusals. The zero value is that of a step that was not taken.
const (
	Silent Refusal = iota + 1
	Declined
	Leaving // and has passed its images on meanwhile
	// Waiting lacks only a quorum. A replica without the images would need the same quorum, and boot.
	Waiting
)

// Tried holds the outcome of each step so far.
type Tried [AwaitQuorum]Refusal

// isPast reports whether the step, or a later one, has been taken.
func (t Tried) isPast(step Step) bool { return slices.Max(t[step:]) != 0 }

// Round asks nodes one after another, until one does not refuse.
type Round struct {
	Nodes    []peer.ID
	Patience time.Duration
	Terms
	// NamesSeal sends the seal along, since a holder may not have heard that it has committed.
	NamesSeal bool
}

// Move is the next step, with the rounds that it takes. Its refusal is that of its last round.
type Move struct {
	Step
	Rounds []Round
	// Around begin once the owner has been silent for PatienceWithImage. If the owner stays silent, their outcome counts.
	// Or else the replicas at the two ends of one cut link would take the stack from each other for ever.
	Around []Round
}

// Next returns what a search does next.
func Next(f Facts, tried Tried) Move {
	elsewhere := f.Owner != f.Self && f.Owner != 0
	wouldBoot := elsewhere && !f.HasImages
	unwitnessed := tried[AskOwner] == Silent // on this node's word alone
	switch {
	case slices.Contains(tried[:], Waiting):
		return f.amongHolders(tried)
	case !tried.isPast(AskOwner) && elsewhere && (f.Hearsay || slices.Contains(f.Replicas, f.Owner)):
		return f.askOwner()
	case !tried.isPast(CatchUp) && tried[AskOwner] == Leaving:
		return Move{Step: CatchUp}
	case !tried.isPast(ServeHere) && wouldBoot && unwitnessed && (f.Want == Wake || f.Want == Enter && tried[AskLower] == Silent):
		return Move{Step: AwaitQuorum}
	case !tried.isPast(AskHolders) && wouldBoot && f.Sealed:
		return Move{Step: AskHolders, Rounds: []Round{f.holders(f.others())}}
	case !tried.isPast(AskLower) && wouldBoot:
		return Move{Step: AskLower, Rounds: []Round{inTurn(f.others(), Terms{Above: f.Self})}}
	case !tried.isPast(ServeHere):
		return Move{Step: ServeHere}
	case f.Want != Wake && tried[ServeHere] != Leaving && f.Ahead == 0, tried[AskWitness] == Silent:
		return Move{Step: Refuse}
	case !tried.isPast(AskWitness) && unwitnessed && f.Want == Wake:
		return Move{Step: AskWitness, Rounds: f.around(false, PatienceAsleep)}
	case !tried.isPast(FallBackHolder) && f.Sealed:
		return Move{Step: FallBackHolder, Rounds: []Round{f.holders(f.fallBacks())}}
	case !tried.isPast(FallBackAny):
		return Move{Step: FallBackAny, Rounds: []Round{inTurn(f.fallBacks(), Terms{})}}
	}
	return Move{Step: Refuse}
}

// amongHolders goes on with a search that only the images may end.
func (f Facts) amongHolders(tried Tried) Move {
	switch {
	case !tried.isPast(ServeHere) && f.HasImages:
		return Move{Step: ServeHere}
	case !tried.isPast(FallBackHolder) && tried[AskHolders] == 0:
		return Move{Step: FallBackHolder, Rounds: []Round{f.holders(f.others())}}
	}
	return Move{Step: Refuse}
}

// askOwner bears the owner's silence for as long as the stack's next best home deserves.
func (f Facts) askOwner() Move {
	awake, patience := f.Hearsay || !f.Sealed, PatienceAsleep
	if awake {
		patience = patienceAwake
	} else if f.HasImages {
		patience = PatienceWithImage
	}
	move := Move{Step: AskOwner, Rounds: []Round{{Nodes: []peer.ID{f.Owner}, Patience: patience}}}
	if !f.HasImages && (awake || f.Want == Wake) {
		move.Around = f.around(awake, patience)
	}
	return move
}

// around turns to the other replicas about a silent owner: one may have the images, or reach it.
func (f Facts) around(awake bool, patience time.Duration) (rounds []Round) {
	if !awake {
		rounds = append(rounds, inTurn(f.others(), Terms{Above: AnyNode}))
	}
	return append(rounds, inTurn(f.others(), Terms{Onward: f.Owner, Within: patience}))
}

func (f Facts) others() []peer.ID {
	return slices.DeleteFunc(slices.Clone(f.Replicas), func(node peer.ID) bool { return node == f.Self || node == f.Owner })
}

func (f Facts) holders(voters []peer.ID) Round { return Holders(append(voters, f.Successors...)) }

func (f Facts) fallBacks() []peer.ID {
	if f.Ahead != 0 {
		return []peer.ID{f.Ahead}
	}
	return f.others()
}

func inTurn(nodes []peer.ID, terms Terms) Round {
	return Round{Nodes: nodes, Patience: PatienceAsleep, Terms: terms}
}

// Holders offers a sleeping stack to those of the nodes that have its images.
func Holders(nodes []peer.ID) Round {
	return Round{Nodes: nodes, Patience: PatienceAsleep, Terms: Terms{Above: AnyNode}, NamesSeal: true}
}
