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
	// lastLooks end any wait for the disk, also one that may have a harmless cause.
	lastLooks = 12
	// bulkBytes between two looks show that commits are slow for their size, as those of an import are.
	bulkBytes = 1 << 20
)

// kernelWatch is what watchKernel keeps between its looks.
type kernelWatch struct {
	looks   map[sandbox.Blockage]int
	written uint64
	bytes   int64
	stalled time.Duration
	// The looks in a row at which /data had committed nothing, and at which commits had been slow.
	quiet, slow int

	longest atomic.Int32 // of the looks at a wait that would end elsewhere
	hung    atomic.Bool
}

// watchKernel tells watchDisk of a thread of the app that hangs in the kernel. The node does not see
// the app's reads of its release's or the system's files, and the log may be well on a disk that has one bad place.
func (s *session) watchKernel(inUse bool) {
	w := &s.kernel
	earlier, longest, lasting := w.looks, 0, 0
	w.looks = map[sandbox.Blockage]int{}
	written, bytes, stalled := s.State().DataWritten, s.Tenure().CommittedBytes(), s.Tenure().Stalled()
	if w.quiet++; written != w.written { // a thread may wait its turn behind a long sync
		w.quiet = 1
	}
	if w.slow++; stalled-w.stalled < life.KernelGap*3/4 || bytes-w.bytes >= bulkBytes {
		w.slow = 0
	}
	w.written, w.bytes, w.stalled = written, bytes, stalled
	if instance := s.Running(); instance != nil && inUse {
		for _, b := range instance.Blockages() {
			w.looks[b] = earlier[b] + 1
			if lasting = max(lasting, w.looks[b]); b.Store == "" {
				longest = max(longest, min(w.looks[b], w.quiet))
			}
		}
	}
	w.longest.Store(int32(longest))
	w.hung.Store(max(longest, w.slow) >= hangLooks || lasting >= lastLooks)
}

// blockedFor returns the least age of a wait that watchKernel has found, or 0.
func (s *session) blockedFor() time.Duration {
	if s.kernel.longest.Load() >= blockageLooks {
		return (blockageLooks - 1) * life.KernelGap
	}
	return 0
}

// IsHung reports whether the stack has long been waiting for a disk: by one wait in the kernel, or by one slow commit after another.
func (p *Pass) IsHung() bool { return p.session.kernel.hung.Load() }
