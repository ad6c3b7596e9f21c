package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// A child gets its death signal when the thread that forked it ends. So a wake has that thread fork it again.

// parentThreads returns that thread by the child's pid, unless it is a leader.
func (s *saver) parentThreads() map[int]int {
	threads := map[int]int{}
	for _, parent := range s.live {
		for _, child := range s.live {
			if child.parent != parent.tracedProcess || !slices.ContainsFunc(child.saved.Threads, func(th *thread) bool { return th.DeathSignal != 0 }) {
				continue
			} else if i := slices.Index(parent.threads, child.parentThread); i > 0 {
				threads[child.innerID] = parent.saved.Threads[i].TID
			}
		}
	}
	return threads
}

// earlyThread is made before the others, to fork. It then waits for its turn, and goes on at start.
type earlyThread struct {
	turn  latch
	start stub.Label
}

// forkByThreads forks those of the member's children that a later thread owns, and returns their pids.
func (b *program) forkByThreads(m *member, starts []stub.Label) (forked []int) {
	if m.saved == nil || m.saved.Zombie || len(b.tree.Descriptors.ParentThreads) == 0 {
		return nil
	}
	t := &b.Table
	for _, th := range m.saved.Threads[1:] {
		owns := func(child *member) bool {
			return child.saved != nil && b.tree.Descriptors.ParentThreads[child.pid] == th.TID
		}
		if !slices.ContainsFunc(m.children, owns) {
			continue
		}
		early, done := earlyThread{newLatch(t, 1), t.NewLabel()}, newLatch(t, 1)
		born, after := t.NewLabel(), t.NewLabel()
		b.early[th.TID] = early
		t.Fork(threadFlags, 0, th.TID, born)
		t.Jump(after)
		t.Mark(born)
		for i, child := range m.children {
			if owns(child) {
				t.Fork(0, unix.Signal(child.saved.ExitSignal), child.pid, starts[i])
				forked = append(forked, child.pid)
			}
		}
		done.countDown(t)
		early.turn.await(t)
		t.Jump(early.start)
		t.Mark(after)
		done.await(t)
	}
	// The usher finds threads in the order of their making.
	isEarly := func(th *thread) bool { _, early := b.early[th.TID]; return early }
	others := m.saved.Threads[1:]
	late := slices.DeleteFunc(slices.Clone(others), isEarly)
	copy(others, slices.Concat(slices.DeleteFunc(others, func(th *thread) bool { return !isEarly(th) }), late))
	return forked
}

// startThread returns where the thread goes on.
func (b *program) startThread(tid int) stub.Label {
	if early, exists := b.early[tid]; exists {
		early.turn.countDown(&b.Table)
		return early.start
	}
	start := b.NewLabel()
	b.Fork(threadFlags, 0, tid, start)
	return start
}
