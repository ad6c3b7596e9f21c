package group

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
)

// replica drives a loaded core. Callers and messages step it on their own
// goroutines, under slot.mu; writing, applying and checkpointing each get a
// goroutine for as long as they have work.
type replica struct {
	slot *slot
	core *core.Core
	log  *wal.Log // only the writer uses it

	ctx    context.Context // ends on stop
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup // added to only under slot.mu, while live

	opened  chan struct{} // closed once machine or openErr is set
	machine Machine
	openErr error
	applyMu sync.Mutex // keeps Apply and Snapshot apart

	// Guarded by slot.mu.
	writing, applying bool
	heldBytes         int // its part of Host.logBytes
	wakeAt            time.Time
	cancelWake        func()
}

// startReplica makes a replica live. Its machine opens in the background, so
// that votes do not wait for it. The caller holds s.mu.
func startReplica(s *slot, log *wal.Log, stored wal.Contents) error {
	opts := &s.host.opts
	c, err := core.New(core.Config{
		Tuning: opts.Tuning, Group: string(s.id), Self: opts.Self, MachineLost: s.machineLost, Mandate: s.mandate,
		Seed: opts.Seed + stored.Term, Logger: opts.Logger, Trip: s.host.trips.to,
	}, stored, opts.Scheduler.Now())
	s.mandate = core.Mandate{}
	if err == nil {
		err = s.unloadable()
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	r := &replica{slot: s, core: c, log: log, opened: make(chan struct{}), applying: true}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	s.live = r
	if s.machineLost {
		r.openErr = ErrDamaged
		close(r.opened)
	} else {
		r.spawn(func() { r.openMachine(stored.LastRecord, stored.Last().Index) })
	}
	r.run(func(c *core.Core) {
		c.Pin(s.pins > 0)
		c.SetDoubt(s.mayHaveForgotten())
	})
	s.seekVouchers()
	return nil
}

func (r *replica) spawn(task func()) {
	r.tasks.Add(1)
	r.slot.host.opts.Scheduler.Go(func() {
		defer r.tasks.Done()
		task()
	})
}

// run makes calls to the core, and carries out what follows from them. It
// reports false if the replica had stopped. The caller holds slot.mu.
func (r *replica) run(call func(*core.Core)) bool {
	s := r.slot
	if s.live != r {
		return false
	}
	now, members := s.host.opts.Scheduler.Now(), r.core.Members().Index
	if err := r.advance(now, call); err != nil {
		s.fail(err)
		return true
	}
	if r.core.Members().Index != members {
		s.tellMembers()
	}
	outbox := r.core.Outbox()
	for i := range outbox {
		s.host.send(outbox[i].To, &outbox[i].Message)
	}
	clear(outbox)
	r.core.SetShare(r.noteHeld(r.core.HeldBytes()))
	r.startWork()
	notices := r.core.Notices()
	if tail := notices.Overruled; len(tail) > 0 {
		s.enqueue(func() error { s.keepTail(tail); return nil })
	}
	if notices.CopyFrom != 0 {
		s.fetchCopy(notices.CopyFrom)
	}
	rested := r.core.Rested()
	if notices.Doubt || len(notices.Departed) > 0 || rested && !r.core.Settled() {
		s.host.checks.add(s.id, notices.Departed...)
	}
	if rested {
		s.stop(errResting)
	} else if at := r.core.Deadline(); !at.IsZero() && (r.wakeAt.IsZero() || at.Before(r.wakeAt)) {
		r.setWake(now, at)
	}
	return true
}

const (
	// crowdedLogBytes is what one group holds in an import. Each group's own bounds would add up without limit.
	crowdedLogBytes = 64 << 20
	// leastShareBytes is one batch. A log that holds less takes no share.
	leastShareBytes = 1 << 20
)

// noteHeld returns this log's share of the node's memory, or zero if there is plenty. The caller holds slot.mu.
func (r *replica) noteHeld(bytes int) (shareBytes int) {
	h, before := r.slot.host, r.heldBytes
	if r.heldBytes = bytes; before < leastShareBytes && bytes >= leastShareBytes {
		h.largeLogs.Add(1)
	} else if bytes < leastShareBytes && before >= leastShareBytes {
		h.largeLogs.Add(-1)
	}
	if h.logBytes.Add(int64(bytes-before)) <= crowdedLogBytes {
		return 0
	}
	return max(crowdedLogBytes/2/max(2*int(h.largeLogs.Load())-1, 1), leastShareBytes)
}

// contain, when deferred, keeps a broken invariant in one group from ending every stack on the node.
func contain(err *error) {
	if broken := recover(); broken != nil {
		*err = fmt.Errorf("broken invariant: %v\n%s", broken, debug.Stack())
	}
}

func applyContained(machine Machine, index uint64, record []byte) (verdict any, err error) {
	defer contain(&err)
	return machine.Apply(index, record)
}

func (r *replica) advance(now time.Time, call func(*core.Core)) (err error) {
	defer contain(&err)
	r.core.At(now)
	call(r.core)
	return r.core.Advance()
}

func (r *replica) setWake(now, at time.Time) {
	if r.cancelWake != nil {
		r.cancelWake()
	}
	r.wakeAt = at
	r.cancelWake = r.slot.host.opts.Scheduler.After(at.Sub(now), func() {
		r.finish(nil, func(*core.Core) {
			if r.wakeAt.Equal(at) {
				r.wakeAt = time.Time{}
			}
		})
	})
}

// finish reports a task's result to the core, or stops the replica with its error.
func (r *replica) finish(err error, call func(*core.Core)) {
	s := r.slot
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		r.run(call)
	} else if s.live == r {
		s.fail(err)
	}
}

func (r *replica) startWork() {
	if !r.applying {
		if records, ok := r.core.NextApply(); ok {
			r.applying = true
			r.spawn(func() { r.apply(records) })
		}
	}
	if r.core.NextCheckpoint() {
		r.spawn(func() { r.finish(annotate("checkpoint", r.machine.Checkpoint()), (*core.Core).Checkpointed) })
	}
	// Last, because Go runs the newest goroutine first, and this is the one that a commit waits for.
	if !r.writing {
		if write, ok := r.core.NextWrite(); ok {
			r.writing = true
			r.spawn(func() { r.write(write) })
		}
	}
}

func annotate(step string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	return nil
}

// write stores one group commit after another, until there is none.
func (r *replica) write(write core.Write) {
	for more := true; more; {
		var err error
		done := r.slot.host.awaitTurnToWrite(r.ctx, &write.Contents)
		switch {
		case write.Whole:
			err = r.log.Rewrite(write.Contents, write.Shrink)
		case write.Note:
			err = r.log.Note(write.Contents)
		default:
			err = r.log.Append(write.Contents)
		}
		if done(); err == nil {
			r.written(&write)
		}
		more = false
		r.finish(err, func(c *core.Core) {
			write, more = c.NextWrite()
			r.writing = more
		})
	}
}

func (r *replica) written(write *core.Write) {
	s := r.slot
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.live == r && !write.Note {
		s.noteStored(&write.Contents)
	}
	r.run((*core.Core).Written)
}

func (r *replica) apply(records []core.Record) {
	r.applyMu.Lock()
	var err error
	for i := 0; i < len(records) && err == nil && r.ctx.Err() == nil; i++ {
		if record := &records[i]; record.Index > r.machine.Applied() {
			if record.Verdict, err = applyContained(r.machine, record.Index, record.Data); err != nil {
				err = fmt.Errorf("apply record %d: %w", record.Index, err)
			}
		}
	}
	index := r.machine.Applied()
	r.applyMu.Unlock()
	r.finish(err, func(c *core.Core) {
		c.Applied(records, index)
		if machine, ok := r.machine.(Urger); ok && machine.UrgesCheckpoint() {
			c.UrgeCheckpoint()
		}
		r.applying = false
	})
}

// openMachine opens the machine, and checks that it fits the log.
func (r *replica) openMachine(leastIndex, lastIndex uint64) {
	s := r.slot
	defer close(r.opened)
	lost, err := s.machineMarkedLost()
	if lost {
		err = ErrDamaged
	}
	if err == nil {
		if r.machine, err = s.host.opts.Open(s.id, s.host.MachineDir(s.id)); err != nil {
			r.machine = nil
		}
	}
	if err == nil {
		err = fitMachine(r.machine, leastIndex, lastIndex)
	}
	r.openErr = annotate("open machine", err)
	r.finish(r.openErr, func(*core.Core) { s.machine, r.applying = r.machine, false })
	if r.openErr == nil && r.ctx.Err() != nil {
		r.openErr = context.Cause(r.ctx)
	}
}

// stop fails what is open. The caller holds slot.mu.
func (r *replica) stop(cause error) {
	r.cancel(cause)
	r.core.Stop(cause)
	if r.cancelWake != nil {
		r.cancelWake()
	}
}

// close waits for the tasks of a stopped replica, and releases its files.
func (r *replica) close() {
	r.tasks.Wait()
	err := r.log.Close()
	if r.machine != nil {
		err = errors.Join(err, r.machine.Close())
	}
	if err != nil {
		r.slot.host.opts.Logger.Warn("cannot close replica", "group", r.slot.id, "err", err)
	}
}
