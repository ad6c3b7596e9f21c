package stack

import (
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack/life"
)

// Noise keeps a stack awake for one part in noiseShare of its idle time, so an owner who wants it always awake need only say so.
const noiseShare, leastAfterNoise = 100, 3 * time.Second

// A sleep under worthwhileSleep has cost more than it saved. After two in a row, noise must pause for that long.
const worthwhileSleep = 20 * time.Second

var (
	errResting    = fmt.Errorf("%w: it rests after its boot", life.ErrCancelled)
	errDenseNoise = fmt.Errorf("%w: noise would wake it again at once", life.ErrCancelled)
)

func idleAfterNoise(idle time.Duration) time.Duration {
	return min(idle, max(idle/noiseShare, leastAfterNoise))
}

// noiseSleep is a stack's last sleep here, if that followed only noise.
type noiseSleep struct {
	began      time.Time
	afterShort bool // the one before it was not worthwhile
}

func (s *session) followsShortSleep(last noiseSleep) bool {
	return s.Began.Sub(last.began) < worthwhileSleep
}

// noteSleep follows a seal.
func (s *session) noteSleep(n *notes) {
	last := n.noiseSleep
	if n.noiseSleep = (noiseSleep{}); s.OnlyNoise.Load() {
		n.noiseSleep = noiseSleep{began: time.Now(), afterShort: s.followsShortSleep(last)}
	}
}

// checkEarlySleep says why a stack that has had only noise should not sleep yet.
func (s *session) checkEarlySleep(instance Instance) error {
	for _, name := range app.Parts {
		if part := instance.Part(name); part.Origin == host.FromBoot && time.Since(part.Ready) < s.manager.BootRest {
			return errResting
		}
	}
	if last := s.manager.notesOn(s.ID).noiseSleep; last.afterShort && s.followsShortSleep(last) && s.view().IdleFor(time.Now()) < worthwhileSleep {
		return errDenseNoise
	}
	return nil
}
