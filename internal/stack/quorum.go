package stack

import (
	"time"

	"tidewell/internal/wait"
)

// quorumCheckGap, with the silent rounds that requests bear, is within the 5 s in which they are answered.
const quorumCheckGap = time.Second

// watchQuorum confirms the epoch while anyone is in the stack. A long poll or a quiet stream
// sends nothing through the gate, so nothing else would show that this node is cut off.
func (s *session) watchQuorum() {
	for wait.For(s.ctx, quorumCheckGap) {
		if s.turnstile.read().users > 0 {
			_ = s.tenure.ConfirmIfQuiet(s.ctx) // silence ends the contact, and then the tenure
		}
	}
}
