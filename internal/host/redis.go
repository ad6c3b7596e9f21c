package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/fdstate"
)

// redisPart is the stack's cache. It alone has data outside a volume, which a clean stop hands to the next boot.
type redisPart struct {
	server
	mode    cacheMode
	fitting chan struct{} // holds a token during Fit
}

func (c *redisPart) init(in *Instance) *part {
	c.mode.durable, c.fitting = in.spec.DurableCache, make(chan struct{}, 1)
	return c.server.init(in, app.Cache, c)
}

// isUsed needs mu.
func (c *redisPart) isUsed() bool { return c.hasRun() || c.mode.durable || queuesJobs(c.in.release) }

func (c *redisPart) program(int) program { return c.programFor(c.mode.durable, c.mode.durable) }

// boot begins with the keys that a clean stop has left, if any. The cache stays volatile if only that keeps them.
func (c *redisPart) boot(ctx context.Context, s *start) (proc *process, err error) {
	if !s.hasKeys() {
		return c.bootOnce(ctx, s)
	}
	boot := func() (err error) {
		proc, err = c.bootOnce(ctx, s)
		return err
	}
	err = persist(ctx, boot)
	if err != nil && ctx.Err() == nil && c.keepVolatile(fmt.Errorf("its append-only file could not be made, perhaps for lack of disk: %w", err)) {
		c.emptyVolume(ctx)
		err = persist(ctx, boot)
	}
	if err == nil || ctx.Err() != nil {
		return proc, err
	}
	s.sealed, s.heldKeys, s.note = SealedPart{}, nil, "its saved data was unusable: "+err.Error() // it is damaged, or a later Redis has written it
	c.in.log.Printf("%s starts empty because %s", c.name, s.note)
	c.changeMode(func(mode *cacheMode) { mode.obstacle = nil })
	return c.bootOnce(ctx, s)
}

func (c *redisPart) bootOnce(ctx context.Context, s *start) (*process, error) {
	s.forgetImage()
	program, err := c.programToBoot()
	if err != nil {
		return nil, err
	}
	proc, err := c.in.newProcess(program, nil)
	if err != nil {
		return nil, err
	}
	if s.hasKeys() || proc.volume != "" { // the time allowed for a recovery does not grow with a low quota
		defer proc.net.box.LiftCPULimit()()
	}
	if s.hasKeys() {
		err = s.trace.time("load", func() error { return s.placeKeys(ctx, proc) })
	}
	if err == nil {
		err = s.bootBehindHold(proc, func() error { return c.bootProcess(ctx, proc, s.hasKeys()) })
	}
	if err != nil {
		proc.close()
		return nil, err
	}
	return proc, nil
}

func (c *redisPart) bootProcess(ctx context.Context, proc *process, hasKeys bool) (err error) {
	proc.hideCycleCounter()
	if proc.volume == "" {
		err = proc.bootInTurn(ctx)
	} else {
		err = c.bootOnVolume(ctx, proc)
	}
	if err == nil && hasKeys {
		proc.removeDataFile() // or it would be saved in the next image
	}
	return err
}

func (c *redisPart) spawnChores(proc *process) {
	if proc.durable {
		c.spawnChore(c.boundReplay, proc)
	}
	if proc.pager != nil {
		c.spawnChore(c.restoreIdleTimeout, proc)
	}
}

func (c *redisPart) tuneSave(proc *process, opts *capture.SaveOptions) {
	opts.IgnoresStartTimes = true // it reads its stat file for its size
	if proc.durable {
		opts.External = fdstate.DropDeleted(opts.External)
	}
}

// afterExit keeps the keys that a clean stop has saved. Those that the disk has no room for stay in memory, and only a RoomStop may seal without them.
func (c *redisPart) afterExit(proc *process) (sealed SealedPart, heldKeys *os.File) {
	note := proc.stopNote.Load()
	if note == nil || proc.DataFile == "" {
		return c.plain.afterExit(proc)
	}
	keys, err := proc.takeFarewell()
	if err == nil && proc.restarts.Load() {
		return SealedPart{Note: *note}, keys
	} else if err == nil {
		var full bool
		err = persist(c.in.ctx, func() (err error) { // this is the data's only copy
			sealed, err = c.storeKeys(c.in.ctx, keys, *note)
			if full = errors.Is(err, syscall.ENOSPC); full {
				return nil
			}
			return err
		})
		if full {
			return SealedPart{Note: *note}, keys
		}
		_ = keys.Close()
	}
	if proc.lostData = err != nil; proc.lostData {
		return SealedPart{Note: fmt.Sprintf("%s; its data was lost: %v", *note, err), DataLost: true}, nil
	}
	return sealed, nil
}
