package host

import (
	"context"
	"os"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
)

// kind is all that sets the app, PostgreSQL and Redis apart in a part's life: see appPart, postgresPart and redisPart.
// The hooks are listed in the order of their calls. None is called with Instance.mu held, unless it says so.
type kind interface {
	// program returns what the part's image was made from, which listened on port. The caller holds mu.
	program(port int) program
	// beforeStart comes first in a wake and in a boot, while the image is being spent.
	beforeStart(context.Context) error

	beforeWake(*start)
	// tuneRestore, afterClaim and afterRebuild may be called ahead of any start.
	tuneRestore(*rebuild, *capture.RestoreOptions)
	afterClaim(*process)
	afterRebuild(*rebuild)
	// beforeResume is the last that may keep a rebuilt part from running.
	beforeResume(context.Context, *start) error
	// afterWake holds the callers of a part that runs again.
	afterWake(context.Context, *start, *rebuild)

	// beforeBoot may overlap with the spending of the image, and boot follows that.
	beforeBoot(context.Context, *start) error
	boot(context.Context, *start) (*process, error)

	// afterFailure follows a start that has failed by itself. So does noteFailure, whose caller holds mu.
	afterFailure(*start)
	noteFailure(error)

	// noteServing makes a process the part's. The caller holds mu.
	noteServing(*process)
	// spawnChores starts what the node does for a process for as long as that lives.
	spawnChores(*process)
	// observe adds what a process has done so far to a look for background work.
	observe(*process, *activity)

	// beforeFreeze, tuneSave, afterSave and finishStop are called with sleepMu held.
	beforeFreeze(context.Context)
	tuneSave(*process, *capture.SaveOptions)
	afterSave(*process)
	// finishStop lets a frozen process leave that has been asked to, and returns with the other parts frozen.
	finishStop(context.Context, *process) error

	// afterMainEnds follows the end of the main process, which others may outlive. It may be repeated.
	afterMainEnds(*process)
	// afterExit follows the end of them all, and returns what they leave for the next start.
	afterExit(*process) (_ SealedPart, heldKeys *os.File)
	// noteCrash follows an end that nothing has asked for. The caller holds mu.
	noteCrash(fate string)

	volumeKeeper
}

// volumeKeeper readies a part's volume for any process that gets it: the part's own, a command's or a restore's.
type volumeKeeper interface {
	beforeMount(*process)
	// afterMount is for a new program, and afterWakeMount for one from an image.
	afterMount(context.Context, *process) error
	afterWakeMount(*process) error
	// beforeServing comes just before a server is spawned on the volume. Call done once its boot is over.
	beforeServing(context.Context, *process) (done func(), _ error)
}

// plain is embedded in each kind, for the hooks that it has no use for.
type plain struct{}

func (plain) beforeStart(context.Context) error             { return nil }
func (plain) beforeWake(*start)                             {}
func (plain) afterFailure(*start)                           {}
func (plain) tuneRestore(*rebuild, *capture.RestoreOptions) {}
func (plain) afterRebuild(*rebuild)                         {}
func (plain) afterClaim(*process)                           {}
func (plain) beforeResume(context.Context, *start) error    { return nil }
func (plain) afterWake(context.Context, *start, *rebuild)   {}
func (plain) beforeBoot(context.Context, *start) error      { return nil }
func (plain) noteFailure(error)                             {}
func (plain) noteServing(*process)                          {}
func (plain) afterSave(*process)                            {}
func (plain) afterMainEnds(*process)                        {}
func (plain) noteCrash(string)                              {}
func (plain) beforeMount(*process)                          {}
func (plain) afterMount(context.Context, *process) error    { return nil }
func (plain) afterWakeMount(*process) error                 { return nil }

func (plain) beforeServing(context.Context, *process) (func(), error) { return func() {}, nil }

func (plain) observe(proc *process, a *activity) { a.cpu[app.Part(proc.source)] = proc.cell.CPU() }

func (plain) afterExit(proc *process) (SealedPart, *os.File) {
	if note := proc.stopNote.Load(); note != nil {
		return SealedPart{Note: *note, Version: proc.version}, nil
	}
	return SealedPart{Note: proc.fate()}, nil
}
