package stack

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// watchedLock shows each state that another goroutine could see.
type watchedLock struct {
	sync.Mutex
	look func()
}

func (l *watchedLock) Unlock() {
	defer l.Mutex.Unlock()
	l.look()
}

func TestALatecomerNeverPassesForAnEarlierUser(t *testing.T) {
	door := newTurnstile()
	s := &session{turnstile: door}
	slow, quick := &user{session: s}, &user{session: s}
	door.enter(slow)
	door.stage, door.latecomers = vacating, map[*user]bool{}

	seen := map[int]bool{}
	door.mu = &watchedLock{look: func() { seen[door.earlier()] = true }}
	door.enter(quick)
	quick.leave(false)
	require.Equal(t, map[int]bool{1: true}, seen)
}
