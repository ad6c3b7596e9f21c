package peer

import (
	"errors"
	"slices"
	"sync/atomic"
)

const (
	// seedMark, offered beside the hello, lets a seed's call by address pass a crowd.
	seedMark = "seed"
	// maxStrangers bounds the handshakes in progress with nodes that know this one only by its address.
	// Thousands of them come to a seed when a fleet starts. Served all at once, none would finish in time.
	// A seed that is still starting serves few, since the other seeds must get through. Later it must serve many: a
	// handshake mostly waits for the stranger, which is starting too.
	maxStrangers, maxEarlyStrangers = 256, 16
)

// ErrCrowded is an ErrUnreachable from a node that has turned a call by address away.
var ErrCrowded = errors.New("too many nodes are joining")

// turnedAway recognises admit's refusal, which is the only alert that a node sends to a well-formed hello.
func turnedAway(h hello, handshakeErr error) bool {
	return h.to == 0 && isAlert(handshakeErr)
}

// stranger is one handshake's place among the maxStrangers.
type stranger struct{ among *atomic.Int32 }

// admit turns a caller away while that still costs no cryptography.
func (s *stranger) admit(t *Transport, h hello, offered []string) error {
	if h.to != 0 || s.among != nil || slices.Contains(offered, seedMark) {
		return nil
	}
	count := &t.strangers
	if now := count.Add(1); now > maxStrangers || now > maxEarlyStrangers && !t.ready.Load() {
		count.Add(-1)
		return ErrCrowded
	}
	s.among = count
	return nil
}

func (s *stranger) leave() {
	if s.among != nil {
		s.among.Add(-1)
	}
}
