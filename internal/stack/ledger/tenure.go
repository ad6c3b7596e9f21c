package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// Why a claim fails or a tenure ends.
var (
	ErrOutdated = errors.New("the stack has changed since this replica last heard")
	ErrFenced   = errors.New("this node no longer owns the stack")
	ErrStalled  = errors.New("a disk has stopped taking the stack's writes")
	ErrNoQuorum = errors.New("too few of the stack's replicas answer")
)

const (
	// An owner is stalled after this many silent rounds. Rounds are counted, not
	// time, so that a node which was only paused does not give up as it resumes.
	roundTimeout    = time.Second
	maxSilentRounds = 10
	// Requests give up after this many, so that they are answered within 5 s.
	outOfTouchRounds = 3
	// A record that a live quorum does not commit in this many rounds is stuck on a disk.
	maxStalledRounds = 20
	retryPause       = 20 * time.Millisecond

	// quietAfter is how long an owner trusts its last round enough to hand a request
	// to the app. Only the kind of error depends on it: the gate decides what leaves.
	quietAfter = 500 * time.Millisecond
)

// Tenure is one node's ownership of a stack, for one epoch.
type Tenure struct {
	log     *group.Handle
	machine *Machine
	epoch   uint64
	gate    gate
	delays  delays
	contact atomic.Pointer[contact]
	ctx     context.Context
	end     context.CancelCauseFunc

	superseded <-chan struct{} // closed before this replica applies a later owner's write, or closes

	bears atomic.Pointer[func(error) bool] // see OnStall
	stuck atomic.Bool                      // the oldest record has waited for maxStalledRounds

	began time.Time
	heard atomic.Int64 // start of the last successful round, as a time.Duration since began

	mu      sync.Mutex
	level   format.Level
	seq     uint64
	pending []*pending    // in sequence
	queued  chan struct{} // has a token when pending may be non-empty
}

// Claim makes this node the owner. It fails with ErrOutdated, after which the
// replica's State is current, or with *group.Behind. The caller keeps log open
// until the tenure has ended.
func Claim(ctx context.Context, log *group.Handle, activation Activation) (*Tenure, error) {
	record := Record{Kind: KindActivate, Activate: activation}
	if machine, ok := log.Machine().(*Machine); ok { // else the log says below what is wrong
		record.Level = machine.allowedLevel(log)
	}
	record, err := format.Fit(record, record.Level)
	if err != nil {
		return nil, err
	}
	encoded, err := record.Encode()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	jitter := rand.New(rand.NewPCG(activation.Nonce, uint64(activation.Owner))) // so that a simulation replays
	for {
		_, _, err := log.LeadWith(ctx, encoded)
		if err == nil {
			break
		}
		if ctx.Err() != nil {
			return nil, ErrNoQuorum
		}
		if !lostLeadership(err) {
			return nil, fmt.Errorf("activate: %w", err)
		}
		time.Sleep(time.Duration(jitter.Int64N(int64(retryPause)))) // another replica is claiming too
	}
	machine, ok := log.Machine().(*Machine)
	if !ok {
		return nil, errMachineClosed
	}
	machine.mu.Lock()
	state, superseded := machine.state, machine.superseded
	machine.mu.Unlock()
	if state.Owner != activation.Owner || state.Nonce != activation.Nonce {
		return nil, ErrOutdated
	}
	t := &Tenure{log: log, machine: machine, epoch: state.Epoch, superseded: superseded, began: began, queued: make(chan struct{}, 1)}
	t.ctx, t.end = context.WithCancelCause(context.Background())
	t.contact.Store(t.newContact())
	go t.settle()
	return t, nil
}

func lostLeadership(err error) bool {
	return errors.Is(err, group.ErrNotLeader) || errors.Is(err, group.ErrOutcomeUnknown)
}

// Epoch returns the tenure's epoch.
func (t *Tenure) Epoch() uint64 { return t.epoch }

// Machine returns this node's replica.
func (t *Tenure) Machine() *Machine { return t.machine }

// Context ends with the tenure. Its cause says why.
func (t *Tenure) Context() context.Context { return t.ctx }

// End gives the stack up. Records that are still on their way may yet commit.
func (t *Tenure) End(cause error) { t.end(cause) }

// Confirm is the gate: it returns nil once a quorum has confirmed the epoch in a
// round that began after the call.
func (t *Tenure) Confirm(ctx context.Context) error {
	if failpoint.Removed(failpoint.Gate) {
		return nil
	}
	return t.passGate(ctx)
}

// Undisputed reports whether nothing has happened on this node that ends the tenure. It asks nobody.
func (t *Tenure) Undisputed() bool { return t.ctx.Err() == nil && !wait.Closed(t.superseded) }

// ConfirmIfQuiet confirms the epoch unless a quorum has done so lately.
func (t *Tenure) ConfirmIfQuiet(ctx context.Context) error {
	if time.Since(t.began)-time.Duration(t.heard.Load()) < quietAfter {
		return context.Cause(t.ctx)
	}
	return t.Confirm(ctx)
}

func (t *Tenure) confirm(ctx context.Context) error {
	for silent := 0; t.ctx.Err() == nil; silent++ {
		started, heard := time.Since(t.began), t.heard.Load()
		switch err := t.round(ctx); {
		case !t.machine.State().Holds(t.epoch) || t.log.Machine() != group.Machine(t.machine):
			t.end(ErrFenced)
		case err == nil:
			t.heard.Store(int64(started))
			t.regainContact()
			return context.Cause(t.ctx)
		case ctx.Err() != nil:
			return fmt.Errorf("%w: %w", ErrNoQuorum, ctx.Err())
		case t.heard.Load() != heard: // another caller's round has succeeded
			silent = -1
		case silent+1 >= maxSilentRounds:
			t.stall(ErrNoQuorum)
		case silent+1 >= outOfTouchRounds:
			t.contact.Load().lose()
		}
	}
	return context.Cause(t.ctx)
}

// round tries for one confirmation. Leadership is not ownership: another replica
// may have led for a while without taking the stack, so the owner takes it back.
func (t *Tenure) round(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	err := t.log.Confirm(ctx)
	for err != nil && ctx.Err() == nil && t.ctx.Err() == nil && t.machine.State().Holds(t.epoch) {
		if err = t.log.Lead(ctx); err == nil {
			err = t.log.Confirm(ctx)
		}
		if err != nil {
			time.Sleep(retryPause)
		}
	}
	return err
}
