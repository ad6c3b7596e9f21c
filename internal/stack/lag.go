package stack

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// A home whose disk is slow answers every ping, so only it can tell that the stack would be better
// off elsewhere. Its evidence is the stack's own log, which all replicas write alike: when all
// disks are slow, or the load is heavy, nothing commits ahead of the home and the stack stays.
const (
	// Samples are counted, not time, so that a node which was only paused gives nothing up.
	lagSampleGap = 500 * time.Millisecond
	// A sample is late if this disk lacks what the others had committed two samples before.
	// maxLateSamples makes the wait about as long as the boot that would end it.
	maxLateSamples = 6
	// longestRead is far beyond any read of a disk that works, however slowly: the node keeps its queue short.
	longestRead = 5 * time.Second
	// stayAwayTime is how long the next request has to find another home.
	stayAwayTime = 30 * time.Second
)

var (
	errOutrun   = errors.New("this node's disk is far slower than those of the other replicas")
	errReadHung = errors.New("a read of this node's disk hangs")
)

// watchLag gives the stack up once someone has waited for seconds on this node's disk alone.
func (s *session) watchLag(log *group.Handle) {
	var earlier [2]uint64
	var probes prober
	var hang readHang
	var queue backlog
	for late := 0; queue.sample(s, log); {
		stored, committed := log.Progress()
		if stored >= earlier[0] || committed == 0 {
			late = max(late-1, 0)
		} else if committed > earlier[1] { // or the others have stalled as well, just after this disk
			late = min(late+1, maxLateSamples)
		}
		earlier = [2]uint64{earlier[1], committed}
		hang.sample(s, committed)
		switch due := probes.due(s); {
		case s.idleFor() > 0 && !s.awaited.Load():
		case late == maxLateSamples || queue.isChoked(s.manager):
			s.manager.outrunAt.Store(new(time.Now()))
			s.giveUp(errOutrun)
		case hang.seen && committed > hang.committed && len(s.manager.otherReplicas(s.id)) > 0:
			s.giveUp(errReadHung)
		case due || stored < committed || hang.seen:
			log.Probe()
		}
	}
}

// readHang is a read of the stack's images or volumes that does not end. The stack moves only if its
// log commits meanwhile: storage that has stopped under all replicas at once leaves it nowhere to go.
type readHang struct {
	seen      bool
	committed uint64 // when it was first seen
}

func (h *readHang) sample(s *session, committed uint64) {
	if s.tenure.Machine().LongestRead() <= longestRead && !s.manager.Pace.Hung(string(s.id), longestRead) {
		*h = readHang{}
	} else if !h.seen {
		*h = readHang{true, committed}
	}
}

// giveUp ends the session, and keeps the stack away until this replica has stored another home's epoch.
func (s *session) giveUp(cause error) {
	m := s.manager
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	m.givenUp[s.id] = true
	s.end(cause)
	m.background.Go(func() {
		m.awaitEpochAfter(s.id, s.tenure.Epoch())
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.givenUp, s.id)
	})
}

func (m *Manager) awaitEpochAfter(id app.ID, epoch uint64) {
	ctx, cancel := context.WithTimeout(m.ctx, stayAwayTime)
	defer cancel()
	for wait.For(ctx, probeAfter) {
		if state, err := m.Peek(id); err == nil && state.Epoch > epoch {
			return
		}
	}
}

// prober picks the samples at which to give the disks something to compare. An app that is stuck
// on its pages or its reads writes nothing. Nor does one whose connections idle, so the gaps double.
type prober struct {
	entries    uint64
	sinceEntry uint64 // in samples
}

func (p *prober) due(s *session) bool {
	if entries, _ := s.seclusion(); entries != p.entries {
		*p = prober{entries: entries}
	}
	p.sinceEntry++
	return !s.served.Swap(false) && bits.OnesCount64(p.sinceEntry) == 1
}
