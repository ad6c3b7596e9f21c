package home

import (
	"time"

	"tidewell/internal/peer"
)

// AnyNode, as Terms.Above, is below every node's ID.
const AnyNode peer.ID = 1

// Terms say when a replica that is asked for a stack is to decline. They are sent between nodes.
type Terms struct {
	// Above asks a receiver that would have to boot the stack to decline if its ID is above this.
	// So a replica with the images goes first, and two without them do not race.
	Above peer.ID `cbor:"3,keyasint,omitempty"`
	// Within, if set, asks a receiver to decline unless it expects to wake the stack as soon as this.
	Within time.Duration `cbor:"4,keyasint,omitempty"`
	// Onward, if set, asks the receiver only to pass the ask to that node, whose silence it bears for Within.
	Onward peer.ID `cbor:"5,keyasint,omitempty"`
}

// NeedImages reports whether a receiver on which the stack sleeps must have its images.
func (t Terms) NeedImages(receiver peer.ID) bool { return t.Above != 0 && receiver > t.Above }

// IsOffer reports whether the sender is the home, and would wake the stack itself if the receiver declined.
func (t Terms) IsOffer() bool { return t.Within != 0 && t.Onward == 0 }
