package group

import (
	"errors"
	"fmt"
	"io"

	"tidewell/internal/failpoint"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Patcher is a Machine that can catch up by what has changed, once the leader's log no longer reaches
// back to it. The machine is patched first, and then the log is replaced, which is the one step that
// decides: after a crash the replica is wholly as it was, or wholly caught up.
type Patcher interface {
	// Diff is Snapshot for a replica that has applied the records up to since, and perhaps more.
	// It fails with errors.ErrUnsupported if it cannot tell what has changed since then.
	Diff(since uint64) (index uint64, data SnapshotData, err error)
	// Patch durably stores a diff, in such a way that the machine still goes on from Applied. It does
	// not run at the same time as Apply, Checkpoint or Snapshot. After an error the machine is closed.
	Patch(index uint64, data io.Reader) error
	// Adopt durably makes index the machine's Applied, if it is that of the last Patch. It is only
	// called on a machine that was just opened.
	Adopt(index uint64) error
}

func diffOrSnapshot(machine Machine, since uint64) (index uint64, data SnapshotData, answer string, err error) {
	if patcher, ok := machine.(Patcher); ok && since > 0 {
		if index, data, err = patcher.Diff(since); !errors.Is(err, errors.ErrUnsupported) {
			return index, data, wire.SendingDiff, err
		}
	}
	index, data, err = machine.Snapshot()
	return index, data, wire.SendingCopy, err
}

// takeDiff patches the machine in place. Meanwhile the replica votes as before.
func (f *fetch) takeDiff(log wal.Contents, diff io.Reader) error {
	var turn *core.Request
	r := f.behind
	r.finish(nil, func(c *core.Core) {
		turn = c.BeginPatch()
		r.tasks.Add(1)
	})
	if turn == nil {
		return errResting
	}
	if err := r.patch(turn, log.LastRecord, diff); err != nil {
		return err
	}
	return f.awaitJob(func() error { return f.replaceLog(log) })
}

// patch ends the task that its caller has added.
func (r *replica) patch(turn *core.Request, index uint64, diff io.Reader) error {
	defer r.tasks.Done()
	failpoint.Hit("replica.patching")
	if err := r.slot.host.awaitShared(r.ctx, turn); err != nil {
		return err
	}
	err := r.machine.(Patcher).Patch(index, diff)
	if err == nil {
		_, err = io.Copy(io.Discard, diff) // only the section's end proves that it is whole
	}
	if err = annotate("patch machine", err); err == nil || errors.Is(err, ErrDamaged) {
		r.finish(err, (*core.Core).EndPatch)
		return err
	}
	// The fault is most likely the donor's, so the replica may be loaded again at once.
	r.slot.mu.Lock()
	defer r.slot.mu.Unlock()
	if r.slot.live == r {
		r.slot.stop(err)
	}
	return err
}

// replaceLog is the job that moves the log on to where the machine was patched.
func (f *fetch) replaceLog(copied wal.Contents) error {
	f.mu.Lock()
	live := f.live == f.behind // or the machine may have been lost or salvaged since
	f.mu.Unlock()
	if !live {
		return nil
	}
	f.halt(errors.New("replica has caught up by a diff"))
	log, own, err := wal.Open(f.host.opts.FS, f.path(""))
	if err != nil {
		return err
	}
	defer log.Close()
	merged, usable := core.Merge(own, copied)
	if !usable {
		return nil
	}
	f.keepTail(own.Overruled(merged.Reigns()))
	err = log.Rewrite(merged, true)
	f.host.opts.Logger.Debug("patched replica", "group", f.id, "index", merged.Checkpoint)
	f.host.checks.add(f.id)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.lastMembers = merged.Members
	}
	f.enqueue(f.load) // so that the machine adopts the patch before anyone peeks at it
	f.tellMembers()
	return err
}

// fitMachine checks that a machine which was just opened fits a log, by which it must have come as
// far as leastIndex. A patch takes effect here.
func fitMachine(machine Machine, leastIndex, lastIndex uint64) error {
	if patcher, ok := machine.(Patcher); ok && machine.Applied() < leastIndex {
		if err := patcher.Adopt(leastIndex); err != nil {
			return fmt.Errorf("adopt patch: %w", err)
		}
	}
	switch index := machine.Applied(); {
	case index < leastIndex:
		return fmt.Errorf("%w: machine is at record %d, and had checkpointed %d", ErrDamaged, index, leastIndex)
	case index > lastIndex:
		return fmt.Errorf("%w: %w: it ends at %d, and its machine is at %d", core.ErrForgot, ErrDamaged, lastIndex, index)
	}
	return nil
}
