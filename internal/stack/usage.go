package stack

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
)

// recordUsageEvery bounds the usage that a crash forgets. A shorter wake has only its seal record it.
const recordUsageEvery = time.Minute

// usage returns the stack's totals up to now.
func (s *session) usage() app.Usage {
	instance := s.running()
	if instance == nil {
		return s.before.Usage
	}
	cpu, sentBytes := instance.Used()
	return s.before.Usage.Plus(app.Usage{Awake: time.Since(s.began), CPU: cpu, Requests: s.requests.Load(), SentBytes: sentBytes})
}

// UsageMayLag reports whether Summary could lack usage that Status would find in the log, as after a crash.
func (m *Manager) UsageMayLag(id app.ID) bool {
	return !m.Active(id) && !m.Groups.Settled(directory.GroupID(id))
}

// recordUsage writes the totals to the log, in a record that resumes no part: replicas of
// earlier releases stop at a kind that they do not know. It first asks whether a quorum
// answers, since a record that cannot commit would end a stack that can sit out the silence.
func (s *session) recordUsage() {
	ctx, cancel := context.WithTimeout(s.ctx, leaderTimeout)
	defer cancel()
	if s.tenure.Confirm(ctx) == nil {
		s.tenure.Append(ledger.Record{Kind: ledger.KindResume, Usage: s.usage()})
	}
}
