package ledger

import (
	"slices"

	"tidewell/internal/format"
	"tidewell/internal/store/group"
)

// Level returns the format level of the owner's next record. It never falls.
func (t *Tenure) Level() format.Level {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.raiseLevel()
}

// Accepts returns why the stack's level rules out a record, if it does.
func (t *Tenure) Accepts(record Record) error {
	_, err := format.Fit(record, t.Level())
	return err
}

// raiseLevel needs mu.
func (t *Tenure) raiseLevel() format.Level {
	if t.level < format.Current {
		t.level = max(t.level, t.machine.allowedLevel(t.log))
	}
	return t.level
}

// allowedLevel returns the stack's level, or a higher one that all its replicas have announced.
// One that joins meanwhile and knows less stops at the first such record.
func (m *Machine) allowedLevel(log *group.Handle) format.Level {
	reached := max(m.State().Level, format.Oldest)
	if reached == format.Current || m.set.LevelOf == nil {
		return format.Current
	}
	return max(reached, m.set.commonLevel(log.Members()))
}

// commonLevel returns the level that all members know. A voter that is being demoted is no member
// for a moment, so with fewer than three any node may be the one that returns.
func (s *Set) commonLevel(members group.Members) format.Level {
	nodes, common := slices.Concat(members.Voters, members.Leaving, members.Learners), format.Current
	if len(nodes) < 3 && s.ClusterLevel != nil {
		common = s.ClusterLevel()
	}
	for _, node := range nodes {
		common = min(common, s.LevelOf(node))
	}
	return common
}
