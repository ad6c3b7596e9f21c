package stack

import (
	"time"

	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// An app waits for each of its commits, so on a disk that is only somewhat slow its log never falls
// far behind. Its requests queue instead, inside the app, where nothing can refuse them.
const (
	// crowdedRequests spares a migration or a report, which a move would cut off. Streams do not count.
	crowdedRequests = 16
	backlogPoll     = 5 * time.Millisecond
	// A sample is choked if in this share of its polls the home alone held a commit up, and each
	// of its syncs did so for this many polls. A quick disk is often the last of three, but not for long.
	chokedPercent = 80
	chokedPolls   = 3
	// maxChokedSamples leaves time for a boot within a takeover's 10 s.
	maxChokedSamples = 8
	// For slowDiskMemory after one stack has left for it, the disk is known to be slow, and the next need wait only this long.
	knownChokedSamples = 2
	slowDiskMemory     = 30 * time.Second
)

// backlog tells when many requests have waited for seconds on the home's disk alone.
type backlog struct{ chokedSamples int }

func (b *backlog) isChoked(m *Manager) bool {
	return b.chokedSamples == maxChokedSamples || b.chokedSamples >= knownChokedSamples && m.wasOutrunLately()
}

func (m *Manager) wasOutrunLately() bool {
	at := m.outrunAt.Load()
	return at != nil && time.Since(*at) < slowDiskMemory
}

func (b *backlog) choke()   { b.chokedSamples = min(b.chokedSamples+1, maxChokedSamples) }
func (b *backlog) relieve() { b.chokedSamples = max(b.chokedSamples-2, 0) }

// sample takes lagSampleGap, and reports false if the session has ended.
func (b *backlog) sample(s *session, log *group.Handle) bool {
	m := s.manager
	if turnedAway := m.Pace.Crawls() && m.Pace.Refuses(string(s.id)); !turnedAway && m.Pace.Waiting(string(s.id)) < crowdedRequests {
		b.relieve()
		return wait.For(s.ctx, lagSampleGap)
	}
	before, syncs := s.faultTime(), false
	if stored, committed := log.Progress(); stored < committed || b.chokedSamples > 0 {
		syncs = s.syncsChoke(log)
	} else {
		wait.For(s.ctx, lagSampleGap)
	}
	switch pages := s.faultTime()-before >= lagSampleGap/4; {
	case syncs && (!pages || m.wasOutrunLately()):
		b.choke()
	// A wait for pages is the door's to deal with, and passes, unless the disk is of another order than the others.
	case pages && (syncs || m.Pace.Crawls()) && m.isOutpaced(s.ctx, m.otherReplicas(s.id)):
		b.choke()
	case !syncs:
		b.relieve()
	}
	return s.ctx.Err() == nil
}

func (s *session) syncsChoke(log *group.Handle) bool {
	var polls, behind, syncs int
	var last uint64
	for end := time.Now().Add(lagSampleGap); time.Now().Before(end) && wait.For(s.ctx, backlogPoll); polls++ {
		stored, committed := log.Progress()
		if stored < committed {
			behind++
		}
		if stored != last {
			last, syncs = stored, syncs+1
		}
	}
	return behind > 0 && 100*behind >= chokedPercent*polls && behind >= chokedPolls*syncs
}

func (s *session) faultTime() (sum time.Duration) {
	if instance := s.running(); instance != nil {
		for _, part := range instance.Parts() {
			sum += part.FaultTime
		}
	}
	return sum
}
