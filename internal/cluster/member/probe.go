package member

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
)

const (
	probeCall       = "member.probe"
	missesUntilDown = 3
	// A node that only this one cannot reach keeps refuting; redeclareGaps slows that quarrel.
	redeclareGaps = 20
	// farGaps is how many times more seldom a node is probed if it is not near.
	farGaps = 4
	// knockGap is the time between probes of a seedless neighbour. It is well
	// within seedlessGrace.
	knockGap = 300 * time.Millisecond
	// probeLoopGap damps the loop while the list changes quickly.
	probeLoopGap = 50 * time.Millisecond
)

// status goes both ways on every probe.
type status struct {
	Addr    string `cbor:"1,keyasint"`
	Counter uint64 `cbor:"2,keyasint"`
	Digest  uint64 `cbor:"3,keyasint"`
	Load    *Load  `cbor:"4,keyasint"` // nil while the node is starting
	// Seen is the highest counter that the receiver is known to have had.
	Seen   uint64 `cbor:"5,keyasint,omitempty"`
	Timing timing `cbor:"6,keyasint,omitzero"`
}

func (l *List) statusFor(id peer.ID) status {
	s := status{Addr: l.cfg.Advertise, Counter: l.identity.get().Counter, Digest: l.Gossip.Digest(), Seen: l.identity.witness(id, 0)}
	s.Timing = l.trips.tell(id)
	if l.entered.Load() {
		load := l.cfg.Load()
		load.Unwritable = l.unwritable.Load()
		s.Load = &load
	}
	return s
}

func (l *List) serveProbe(_ context.Context, from peer.ID, theirs status) (status, error) {
	l.learnAddress(from, theirs.Addr)
	l.identity.witness(from, theirs.Counter)
	l.noteProbe(from, theirs.Load)
	l.trips.note(from, theirs.Timing, 0)
	l.joining.addSighting(theirs.Addr)
	l.compareCounter(theirs.Seen)
	return l.statusFor(from), nil
}

// target is the probe loop's own note on one node.
type target struct {
	last     time.Time
	counter  uint64 // ours, as last shown to it
	inFlight bool
	misses   int
	declared time.Time // when this node last called it down, in this outage
}

type probeResult struct {
	id      peer.ID
	misses  int
	differs bool
}

// prober is the state of the probe loop, which alone uses it.
type prober struct {
	*List
	targets       map[peer.ID]*target
	results       chan probeResult
	lastReconcile time.Time
	lastKnock     time.Time
	knocking      atomic.Bool

	matched           time.Time // see rematch
	matchedGeneration uint64
}

func (l *List) probeLoop() {
	p := &prober{List: l, targets: map[peer.ID]*target{}, results: make(chan probeResult)}
	timer := time.NewTimer(0)
	var lastRound time.Time
	for {
		select {
		case <-l.ctx.Done():
			return
		case result := <-p.results:
			if p.settle(result) {
				l.wakeProbes()
			}
		case <-l.changed:
			timer.Reset(probeLoopGap - time.Since(lastRound))
		case lastRound = <-timer.C:
			l.judgeSpeed()
			l.judgeDisk()
			l.notePostgres()
			l.announce()
			timer.Reset(p.round())
		}
	}
}

// round starts the probes that are due, and returns the time until the next one.
func (p *prober) round() time.Duration {
	p.rematch()
	n := p.neighbourhood()
	ids := n.all()
	maps.DeleteFunc(p.targets, func(id peer.ID, t *target) bool {
		dropped := !t.inFlight && !slices.Contains(ids, id)
		if dropped {
			p.noteProbe(id, &Load{}) // what is no longer probed is left to gossip
		}
		return dropped
	})
	counter, next := p.identity.get().Counter, p.cfg.ProbeGap
	if len(n.strays) > 0 {
		p.knock(n.strays)
		next = min(next, knockGap)
	}
	for _, id := range ids {
		t := p.targets[id]
		if t == nil {
			t = new(target)
			p.targets[id] = t
		}
		m, near := p.firstHand(id), slices.Contains(n.near, id)
		gap := p.gap(m, near)
		if m.probed.After(t.last) && !t.last.IsZero() && m.Health == Up {
			t.last, t.misses, t.declared = m.probed, 0, time.Time{} // its probe of this node serves both
		}
		// Probes that are nearly due go with this round, so an idle node wakes rarely.
		due := time.Since(t.last) > gap*3/4 || t.counter != counter && near
		if due && !t.inFlight {
			t.last, t.counter, t.inFlight = time.Now(), counter, true
			p.loops.Go(func() { p.probe(id) })
		}
		next = min(next, max(gap-time.Since(t.last), gap/4))
	}
	return next
}

func (p *prober) gap(m member, near bool) time.Duration {
	switch {
	case m.Seedless && (near || m.Health != Up):
		return min(knockGap, p.cfg.ProbeGap)
	case m.misses > 0 && m.misses < missesUntilDown:
		return p.cfg.ProbeGap / 4
	case !near && m.Health == Up: // a mate or a shortcut, which its own neighbours watch
		return p.cfg.ProbeGap * farGaps
	}
	return p.cfg.ProbeGap
}

func (p *prober) probe(id peer.ID) {
	ctx, cancel := context.WithTimeout(p.ctx, 2*time.Second)
	defer cancel()
	ours, sent := p.statusFor(id), time.Now()
	theirs, err := peer.CallDirect[status](ctx, p.Peers, id, probeCall, ours)
	if err == nil {
		p.trips.note(id, theirs.Timing, time.Since(sent))
		p.identity.witness(id, theirs.Counter)
		p.compareCounter(theirs.Seen)
	} else if errors.Is(err, peer.ErrOtherNode) {
		p.greetStranger(ctx, p.address(id))
	}
	select {
	case p.results <- probeResult{id, p.noteProbe(id, theirs.Load), err == nil && theirs.Digest != p.Gossip.Digest()}:
	case <-p.ctx.Done():
	}
}

// settle acts on one probe, and reports whether the next should come sooner.
func (p *prober) settle(result probeResult) bool {
	t := p.targets[result.id]
	t.inFlight, t.misses = false, result.misses
	if result.differs && time.Since(p.lastReconcile) > p.cfg.ProbeGap/4 {
		p.lastReconcile = time.Now()
		p.loops.Go(func() {
			ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
			defer cancel()
			_ = p.Gossip.Reconcile(ctx, result.id) // the digests go on differing
		})
	}
	r, _ := p.record(result.id)
	switch {
	case t.misses == 0:
		t.declared = time.Time{}
	case t.misses >= missesUntilDown && time.Since(t.declared) > redeclareGaps*p.cfg.ProbeGap && r.Health == Up && p.wellConnected():
		t.declared = time.Now()
		health := Down
		if r.Draining && p.firstHand(result.id).load.Drained {
			health = Retired
		}
		p.cfg.Logger.Info("node stopped answering", "node", r.Name, "now", health.String())
		p.declare(r, health)
	}
	return t.misses > 0 && t.misses < missesUntilDown
}

// wellConnected keeps a node that is itself cut off from declaring everyone else down.
// The silence of one that drains is expected, and says nothing of this node's links.
func (p *prober) wellConnected() bool {
	up, asked := 0, 0
	for _, id := range p.neighbourhood().near {
		if t := p.targets[id]; t != nil && t.misses == 0 {
			up, asked = up+1, asked+1
		} else if !p.firstHand(id).Draining {
			asked++
		}
	}
	return 3*up >= asked-1
}
