package peer

import "time"

// Each end of a shared connection begins with its preface, which the other reads before all else. Earlier releases drop it.
const (
	prefaceChannel = "peer.preface"
	// prefaceGap is how often it is repeated on a connection that is in use.
	prefaceGap = 10 * time.Minute
)

// Prefacer makes and reads prefaces. Neither may block.
type Prefacer interface {
	Preface() []byte
	// HearPreface takes one that is no older than mostAge.
	HearPreface(from ID, preface []byte, mostAge time.Duration)
}

// duePreface needs c.mu.
func (c *conn) duePreface() (_ frame, isDue bool) {
	if c.t.opts.Prefacer == nil || time.Since(c.prefaced) < prefaceGap {
		return frame{}, false
	}
	c.prefaced = time.Now()
	return frame{kind: kindMessage, name: prefaceChannel, body: c.t.opts.Prefacer.Preface()}, true
}
