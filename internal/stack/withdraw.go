package stack

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
)

const (
	withdrawCall = "stack.withdraw"
	// withdrawPatience bounds the wait for the other replicas to hear of it. One that does not would boot the stack.
	withdrawPatience = 100 * time.Millisecond
	withdrawTimeout  = 10 * time.Second
)

// withdrawal is a node's word that it will never act on some claims. One of them may commit all the
// same, and spend images that have not run. Whoever claims the revision which that claim made may
// run them: the log accepts one such claim at most, so they still run once.
type withdrawal struct {
	ID       app.ID  `cbor:"1,keyasint"`
	Claimant peer.ID `cbor:"2,keyasint"`
	// The claims rested on Revision, and had Count nonces from FirstNonce on.
	Revision   uint64 `cbor:"3,keyasint"`
	FirstNonce uint64 `cbor:"4,keyasint"`
	Count      uint64 `cbor:"5,keyasint"`
	// The rest is what such a claim overwrites.
	Epoch  uint64      `cbor:"6,keyasint"`
	Open   bool        `cbor:"7,keyasint"`
	Owner  peer.ID     `cbor:"8,keyasint"`
	Former peer.ID     `cbor:"9,keyasint"`
	Sealed host.Sealed `cbor:"10,keyasint"`

	continued bool // the next nonce has been given out
}

// covers reports whether the last record of state is one of the claims.
func (w withdrawal) covers(state ledger.State) bool {
	return state.Owner == w.Claimant && state.Nonce-w.FirstNonce < w.Count && state.Revision == state.Epoch
}

// withdraw must precede any answer to those who wait for the claim, as they turn to the other replicas next.
func (s *session) withdraw() {
	m, before := s.manager, s.Before
	if !slices.ContainsFunc(app.Parts, before.HasImage) {
		return
	}
	w := withdrawal{
		ID: s.ID, Claimant: m.self, Revision: before.Revision, FirstNonce: s.firstNonce, Count: s.Nonce - s.firstNonce + 1,
		Epoch: before.Epoch, Open: before.Open, Owner: before.Owner, Former: before.Former, Sealed: before.Sealed,
	}
	m.withdrawn.add(w)
	heard, allHaveHeard := context.WithTimeout(m.ctx, withdrawPatience)
	go func() { // on a starved node the calls take longer, and are needed all the more
		defer allHaveHeard()
		ctx, cancel := context.WithTimeout(m.ctx, withdrawTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, node := range m.otherReplicas(s.ID) {
			calls.Go(func() { _, _ = peer.Call[struct{}](ctx, m.Peers, node, withdrawCall, w) })
		}
		calls.Wait()
	}()
	<-heard.Done()
}

func (m *Manager) serveWithdraw(_ context.Context, _ peer.ID, w withdrawal) (none struct{}, err error) {
	if m.Groups.Holds(directory.GroupID(w.ID)) {
		m.withdrawn.add(w)
	}
	return none, nil
}

// withdrawals are kept in memory alone: to forget one costs a boot. The zero value is empty.
type withdrawals struct {
	mu      sync.Mutex
	byStack map[app.ID][]withdrawal
}

func (ws *withdrawals) add(w withdrawal) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byStack == nil {
		ws.byStack = map[app.ID][]withdrawal{}
	}
	if at := ws.index(w.ID, w.Claimant, w.Revision); at < 0 {
		ws.byStack[w.ID] = append(ws.byStack[w.ID], w)
	} else {
		ws.byStack[w.ID][at] = w
	}
}

// index needs mu.
func (ws *withdrawals) index(id app.ID, claimant peer.ID, revision uint64) int {
	return slices.IndexFunc(ws.byStack[id], func(w withdrawal) bool { return w.Claimant == claimant && w.Revision == revision })
}

// nextNonce returns one that no claim has had, and the first of those that a withdrawal of it would cover.
func (ws *withdrawals) nextNonce(id app.ID, self peer.ID, revision uint64) (first, next uint64) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if at := ws.index(id, self, revision); at >= 0 && !ws.byStack[id][at].continued {
		w := &ws.byStack[id][at]
		w.continued = true
		return w.FirstNonce, w.FirstNonce + w.Count
	}
	next = rand.Uint64()
	return next, next
}

// undo returns state without the effects of a withdrawn claim, and drops the withdrawals that the log has passed.
func (ws *withdrawals) undo(id app.ID, state ledger.State) ledger.State {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	open := slices.DeleteFunc(ws.byStack[id], func(w withdrawal) bool { return w.Revision < state.Revision && !w.covers(state) })
	if len(open) == 0 {
		delete(ws.byStack, id)
		return state
	}
	ws.byStack[id] = open
	if at := slices.IndexFunc(open, func(w withdrawal) bool { return w.covers(state) }); at >= 0 {
		w := open[at]
		state.Epoch, state.Open, state.Owner, state.Former, state.Sealed = w.Epoch, w.Open, w.Owner, w.Former, w.Sealed
	}
	return state
}

func (ws *withdrawals) forget(id app.ID) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.byStack, id)
}
