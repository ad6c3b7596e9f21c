package host

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/damage"
	"tidewell/internal/engine/image"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	retryPause, leastTries = 100 * time.Millisecond, 3
	// shortagePatience ends the wait for memory, tasks or room, which the part's own limits may deny for ever.
	shortagePatience = 30 * time.Second
	// chancePatience keeps slow tries from using up the time of the boot that follows them.
	chancePatience = 2 * time.Second
)

// persist repeats a step whose failure would cost a part its image or its data, until that failure is no passing one.
func persist(ctx context.Context, step func() error) error {
	for began, tries := time.Now(), 1; ; tries++ {
		wasShort := tries > 1 && damage.FewDescriptors() // a wake that goes well does not ask
		err := step()
		if err == nil {
			return nil
		}
		again := wasShort || damage.FewDescriptors() ||
			damage.IsShortage(err) && time.Since(began) < shortagePatience ||
			mayBeChance(err) && tries < leastTries && time.Since(began) < chancePatience
		if !again {
			return err
		} else if !wait.For(ctx, retryPause*time.Duration(min(tries, 5))) {
			return context.Cause(ctx)
		}
	}
}

// mayBeChance covers a disk that fails once, and a rebuild that fails with nothing found wrong in its image.
func mayBeChance(err error) bool {
	_, inRebuild := errors.AsType[*restoreError](err)
	return statefile.IsDiskFault(err) || inRebuild && !errors.Is(err, image.ErrUnusable)
}
