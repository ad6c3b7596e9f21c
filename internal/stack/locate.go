package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/stack/noise"
)

const locateCall = "stack.locate"

// maxArrivals is as many requests as a node holds.
const maxArrivals = 10000

// Ask says which stack is wanted, and for what.
type Ask struct {
	ID app.ID `cbor:"1,keyasint"`
	// Wake is the part that must run. Empty only looks for the stack's home.
	Wake app.Part `cbor:"2,keyasint,omitempty"`
	// Cause is shown by status as what woke the stack.
	Cause string `cbor:"3,keyasint,omitempty"`
	// Path is that of an HTTP request which only reads, and so may be a health check.
	Path string `cbor:"4,keyasint,omitempty"`
	// Waited is how long the request has been held. A repeated ask may find the wake
	// already done, and must still report it.
	Waited time.Duration `cbor:"5,keyasint,omitempty"`
	// Route is the method and path of any HTTP request.
	Route string `cbor:"6,keyasint,omitempty"`
	// Offered is the revision of a seal whose images no replica would wake for this ask.
	Offered uint64 `cbor:"7,keyasint,omitempty"`
	// IsVisit rules out that the request is a health check.
	IsVisit bool `cbor:"40,keyasint,omitempty"`
	// Domain, if set, is a host name that only a hint has led here. Unless the stack knows it, the Ask fails with ErrUnknownDomain.
	Domain string `cbor:"60,keyasint,omitempty"`
	// HandedOver says that a replica has turned it away because the stack is leaving that node.
	HandedOver bool `cbor:"61,keyasint,omitempty"`
	// Searched is how long the entry and replicas have looked for a home, apart from Waited. An earlier try may have begun
	// the wake. Unlike Waited, it does not count against the home.
	Searched time.Duration `cbor:"70,keyasint,omitempty"`
	// Request, if set, is the same in all asks for one request: its herald, hedges and repeats.
	Request uint64 `cbor:"71,keyasint,omitempty"`
	// OwnerSilent says that the replica which searches has given up waiting for the owner.
	OwnerSilent bool `cbor:"72,keyasint,omitempty"`
	// Entry, if set, is the node that will send the request once it is told where.
	Entry peer.ID `cbor:"80,keyasint,omitempty"`
	// Sender is that of an HTTP request.
	Sender noise.Sender `cbor:"137,keyasint,omitempty"`
	// IfRunning makes Admit fail at once, and wake nothing, unless the part runs.
	IfRunning bool `cbor:"-"`

	isRelayed   bool      // by another replica
	isOffer     bool      // to a standby, which may decline it
	wasDeclined bool      // by one
	searchBegan time.Time // by this node's clock, if it searches
}

// timed returns the ask with Searched brought up to date.
func (a Ask) timed() Ask {
	if !a.searchBegan.IsZero() {
		a.Searched = time.Since(a.searchBegan)
	}
	return a
}

// isForVerb reports whether a verb will enter the stack on the node that answers.
func (a Ask) isForVerb() bool { return a.Wake == "" && a.Cause != "" }

func (a Ask) arrival() time.Time { return time.Now().Add(-a.Waited) }

// firstArrival returns since when the request is known to wait. Its ask may have been so long on its way that
// the wake is over, which another of its asks began.
func (m *Manager) firstArrival(ask Ask) time.Time {
	at := ask.arrival().Add(-ask.Searched)
	if ask.Request == 0 {
		return at
	}
	if first, known := m.arrivals.Peek(ask.Request); known && first.Before(at) {
		return first
	} else if !m.runs(ask) {
		m.arrivals.Add(ask.Request, at)
	}
	return at
}

// Answer says where a stack is.
type Answer struct {
	Node peer.ID `cbor:"1,keyasint"`
	// Ready says that the part runs there, and Health that it was left asleep
	// because the request is for its health path.
	Ready  bool `cbor:"2,keyasint,omitempty"`
	Health bool `cbor:"3,keyasint,omitempty"`
	// Wake and Timing are as Pass.Wake returns them, without the paging, which has yet to come.
	Wake     string    `cbor:"4,keyasint,omitempty"`
	Timing   string    `cbor:"5,keyasint,omitempty"`
	Replicas []peer.ID `cbor:"6,keyasint,omitempty"`
	// Via, if set, is the replica that reached Node when the one that was asked could not.
	Via peer.ID `cbor:"7,keyasint,omitempty"`
}

// view is a belief about who owns a stack.
type view struct {
	Epoch uint64  `cbor:"1,keyasint"`
	Owner peer.ID `cbor:"2,keyasint"`
}

// Locate runs Manager.Locate on a node.
func Locate(ctx context.Context, peers *peer.Transport, node peer.ID, ask Ask) (Answer, error) {
	return peer.CallDirect[Answer](ctx, peers, node, locateCall, ask)
}

// Locate finds the stack's home and wakes the part there. Any replica can be
// asked, any number of times: it relays to the home, or finds a new one.
func (m *Manager) Locate(ctx context.Context, ask Ask) (Answer, error) {
	here := func(ask Ask, epoch uint64) (reply, error) { return m.serveHere(ctx, ask, epoch) }
	if ask.Wake == "" {
		return m.search(ctx, ask, home.Look, here)
	}
	return m.search(ctx, ask, home.Wake, here)
}

// serveHere answers an Ask on this node, unless another has taken the stack since epoch.
func (m *Manager) serveHere(ctx context.Context, ask Ask, epoch uint64) (reply, error) {
	if ask.Wake == "" {
		if m.hasLeft(ask.ID) {
			return reply{}, m.declineOnceCopied(ctx, ask.ID)
		}
		state, err := m.current(ctx, ask.ID)
		if err != nil {
			return reply{}, declined(err)
		}
		got := reply{m.answerHere(ask.ID), m.newerThan(epoch, state)}
		if err := m.declineWithoutImages(ctx, ask.ID, state); err != nil || got.Newer != nil || !ask.isForVerb() || m.Active(ask.ID) {
			return got, err
		}
		return got, m.declineWithoutPostgres(ctx, ask.ID, state) // as its visit would, which would send it back
	}
	if isSite, err := m.servesSite(ctx, ask); isSite {
		return reply{Answer: m.answerHere(ask.ID)}, err
	}
	got, err := m.offerWake(ctx, ask, epoch, m.wakeSigns)
	if refusalOf(err) == 0 {
		return got, err
	}
	ask.wasDeclined = !errors.Is(err, errNoOffer)
	return m.wakeHere(ctx, ask, epoch)
}

func (m *Manager) answerHere(id app.ID) Answer { return Answer{Node: m.self, Replicas: m.Replicas(id)} }

func (m *Manager) wakeHere(ctx context.Context, ask Ask, epoch uint64) (reply, error) {
	answer := m.answerHere(ask.ID)
	m.tellEntry(ask)
	pass, got, err := m.admit(ctx, ask, epoch, false)
	if errors.Is(err, ErrHealthy) {
		answer.Health = true
		return reply{Answer: answer}, nil
	}
	if pass == nil {
		return got, err
	}
	defer pass.leave(life.Left{Herald: true})
	m.Pace.Woken(string(ask.ID))
	answer.Ready = true
	answer.Wake, answer.Timing = pass.session.trace(pass.instance).headers(pass.asked)
	return reply{Answer: answer}, nil
}

func (m *Manager) newerThan(epoch uint64, state ledger.State) *view {
	if state.Epoch > epoch && state.Owner != m.self {
		return &view{state.Epoch, state.Owner}
	}
	return nil
}
