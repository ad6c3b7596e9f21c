package stack

import (
	"time"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// A wait counts once so many looks have found it. They are counted, not timed, so that a pause of the node adds nothing.
const blockageGap, blockageLooks = 5 * time.Second, 4

// hangLooks leave the stack time to move first.
const hangLooks = 7

// watchBlockages tells watchDisk of a thread of the app that hangs in the kernel. The node does not see
// the app's reads of its release's or the system's files, and the log may be well on a disk that has one bad place.
func (s *session) watchBlockages() {
	var looks map[sandbox.Blockage]int
	var written uint64
	for wait.For(s.ctx, blockageGap) {
		earlier, longest := looks, 0
		looks = map[sandbox.Blockage]int{}
		if now := s.tenure.Machine().State().DataWritten; now != written { // a thread may wait its turn behind a long sync
			earlier, written = nil, now
		}
		if instance := s.running(); instance != nil && s.turnstile.read().users > 0 {
			for _, b := range instance.Blockages() {
				looks[b] = earlier[b] + 1
				longest = max(longest, looks[b])
			}
		}
		s.blocked.Store(int32(longest))
	}
}

// blockedFor returns the least age of a wait that watchBlockages has found, or 0.
func (s *session) blockedFor() time.Duration {
	if s.blocked.Load() >= blockageLooks {
		return (blockageLooks - 1) * blockageGap
	}
	return 0
}

// IsHung reports whether a thread of the app has been in one wait in the kernel for half a minute.
func (p *Pass) IsHung() bool { return p.session.blocked.Load() >= hangLooks }
