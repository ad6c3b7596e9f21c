package stack

import (
	"sync/atomic"
	"time"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/stack/life"
)

const (
	// A wait counts once so many looks have found it. They are counted, not timed, so that a pause of the node adds nothing.
	blockageLooks = 4
	// hangLooks leave the stack time to move first.
	hangLooks = 7
)

// kernelWatch is what watchKernel keeps between its looks.
type kernelWatch struct {
	looks   map[sandbox.Blockage]int
	written uint64
	longest atomic.Int32 // of the looks
}

// watchKernel tells watchDisk of a thread of the app that hangs in the kernel. The node does not see
// the app's reads of its release's or the system's files, and the log may be well on a disk that has one bad place.
func (s *session) watchKernel(inUse bool) {
	w := &s.kernel
	earlier, longest := w.looks, 0
	w.looks = map[sandbox.Blockage]int{}
	if now := s.State().DataWritten; now != w.written { // a thread may wait its turn behind a long sync
		earlier, w.written = nil, now
	}
	if instance := s.Running(); instance != nil && inUse {
		for _, b := range instance.Blockages() {
			w.looks[b] = earlier[b] + 1
			longest = max(longest, w.looks[b])
		}
	}
	w.longest.Store(int32(longest))
}

// blockedFor returns the least age of a wait that watchKernel has found, or 0.
func (s *session) blockedFor() time.Duration {
	if s.kernel.longest.Load() >= blockageLooks {
		return (blockageLooks - 1) * life.KernelGap
	}
	return 0
}

// IsHung reports whether a thread of the app has been in one wait in the kernel for half a minute.
func (p *Pass) IsHung() bool { return p.session.kernel.longest.Load() >= hangLooks }
