package member

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/format"
	"tidewell/internal/peer"
)

const (
	witnessCall = "member.witness"
	// witnessGrace is how long neighbours that were down are waited for once enough have answered.
	// One that was up gets the whole call, since it may be the only one that saw the last counter.
	witnessGrace = 400 * time.Millisecond
	// removedCounter is a witness's answer to a removed node: no disk is new enough.
	removedCounter = math.MaxUint64
	// twinCounter is its answer to a node that it finds running already, within twinPatience.
	twinCounter  = removedCounter - 1
	twinPatience = callTimeout / 2
)

var errRolledBack = errors.New("the disk is an older copy")

type witnessRequest struct {
	Counter  uint64 `cbor:"1,keyasint"`
	Register bool   `cbor:"2,keyasint"` // keep it durably; otherwise only report
	Addr     string `cbor:"3,keyasint"`
	// Run, if set, has the witness look for another process of the caller's. A clone's own look may only find itself.
	Run   uint64       `cbor:"4,keyasint,omitempty"`
	Level format.Level `cbor:"5,keyasint,omitempty"`
}

// serveWitness returns the highest counter that the caller is known to have had.
// It answers before this node has passed its own check, or nodes that restart
// together would wait for each other for ever.
func (l *List) serveWitness(ctx context.Context, from peer.ID, req witnessRequest) (uint64, error) {
	if l.Removed(from) {
		return removedCounter, nil
	}
	if n, known := l.Get(from); known && n.Health == Retired && l.hasOutgrown(req.Level) {
		l.cfg.Logger.Warn("a node that has come back must be upgraded first", "node", n.Name) // it does not log why it waits
		return 0, errOutgrown
	}
	l.learnAddress(from, req.Addr)
	listed, _ := l.record(from)
	highest := max(l.identity.witness(from, req.Counter), listed.Started)
	if req.Run != 0 && highest <= req.Counter && l.hasAnotherRun(ctx, listed, req.Run, twinPatience) { // word of a rollback never waits
		return twinCounter, nil
	}
	if req.Register {
		// A full or swamped disk here must not keep another node down.
		saving, done := context.WithTimeout(l.ctx, witnessGrace)
		go func() {
			defer done()
			if err := l.identity.flush(); err != nil {
				l.cfg.Logger.Warn("could not save a neighbour's counter", "error", err)
			}
		}()
		<-saving.Done()
	}
	return highest, nil
}

// checkDisk compares the disk's counter with what the neighbours remember, then
// raises and registers it. Raising it first would let a node that crashes in a
// loop count its way past the check.
func (l *List) checkDisk(ctx context.Context) error {
	if err := l.checkForTwin(ctx); err != nil {
		return err
	}
	if err := l.findWitnesses(ctx); err != nil {
		return err
	}
	if err := l.consultUntilHeard(ctx, false); err != nil {
		return err
	}
	l.identity.doubted.Store(false)
	if err := l.identity.raiseCounter(); isRefusal(err) && l.isReplaceable() {
		return fmt.Errorf("%w: %w", errUnwritable, err)
	} else if err != nil {
		l.cfg.Logger.Warn("could not raise the disk's counter", "error", err)
		return nil
	}
	l.raised = true
	return l.consultUntilHeard(ctx, true)
}

func (l *List) consultUntilHeard(ctx context.Context, register bool) error {
	retry := newBackoff(500 * time.Millisecond)
	for {
		if l.Removed(l.selfID) {
			return ErrRemoved
		}
		answered, needed, err := l.consult(ctx, register)
		if err != nil || answered >= needed {
			return err
		}
		if retry.shouldReport() {
			neighbours := map[string]string{}
			for _, id := range l.witnesses() {
				neighbours[id.String()] = l.Name(id)
			}
			l.cfg.Logger.Warn("waiting for neighbours to vouch for this disk; start more of the cluster's nodes, or give the IDs of those that are lost for good to --remove",
				"answered", answered, "needed", needed, "disk_is_a_copy", l.identity.doubted.Load(), "neighbours", neighbours)
		}
		l.refreshTable(ctx)
		if !retry.wait(ctx) {
			return fmt.Errorf("wait for %d neighbours: %w", needed, ctx.Err())
		}
	}
}

// consult asks all witnesses once. With this node, those needed are a majority of the ones
// that were up. A disk that is known to be a copy needs them all: any one may know better.
func (l *List) consult(ctx context.Context, register bool) (answered, needed int, _ error) {
	n, witnesses := l.neighbourhood(), l.witnesses()
	if needed = min(max(1, (len(n.near)+1)/2), len(witnesses)); l.identity.doubted.Load() {
		needed = len(witnesses)
	}
	req := witnessRequest{Counter: l.identity.get().Counter, Register: register, Addr: l.cfg.Advertise, Level: format.Current}
	if !register {
		req.Run = l.run
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	type result struct {
		wasUp bool
		err   error
	}
	results := make(chan result, len(witnesses))
	for _, id := range witnesses {
		go func() {
			highest, err := peer.Call[uint64](ctx, l.Peers, id, witnessCall, req)
			if err == nil && highest == removedCounter {
				err = ErrRemoved
			} else if err == nil && highest == twinCounter {
				err = l.errTwinAnswers("to " + l.Name(id))
			} else if err == nil && highest > req.Counter {
				err = fmt.Errorf("%w: its counter is %d, and %s has seen %d", errRolledBack, req.Counter, l.Name(id), highest)
			}
			results <- result{slices.Contains(n.near, id), err}
		}()
	}
	awaited := len(n.near)
	for range witnesses {
		got := <-results
		if errors.Is(got.err, errRolledBack) || errors.Is(got.err, ErrRemoved) || errors.Is(got.err, ErrTwin) {
			return answered, needed, got.err
		}
		if got.err == nil {
			answered++
		}
		if got.wasUp {
			awaited--
		}
		if answered >= needed && register {
			break // probes tell the rest
		} else if answered >= needed && awaited == 0 {
			defer time.AfterFunc(witnessGrace, cancel).Stop()
		}
	}
	return answered, needed, nil
}

// refreshTable helps a node whose list is so old that its neighbours have moved or gone.
func (l *List) refreshTable(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	addrs := slices.Clone(l.cfg.Join)
	for _, n := range l.From(peer.NewID(), 1) {
		addrs = append(addrs, n.PeerAddr)
	}
	if len(addrs) == 0 {
		return
	}
	reply, err := l.greet(ctx, addrs[rand.N(len(addrs))])
	if err == nil && reply.ID != l.selfID && reply.Cluster == l.identity.get().Cluster {
		_ = l.Gossip.Reconcile(ctx, reply.ID) // the caller tries again
		for _, id := range l.witnesses() {
			if addr, moved := reply.Moved[id]; moved {
				l.learnAddress(id, addr)
			}
		}
	}
}
