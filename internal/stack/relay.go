package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

const (
	relayCall = "stack.relay"

	// How long a silent home is waited for. A needless takeover is never wrong, so
	// these only weigh the wait against what the takeover would cost.
	patienceWithImage = 100 * time.Millisecond  // nothing: a standby has the images
	patienceAsleep    = time.Second             // a cold start
	patienceAwake     = 1500 * time.Millisecond // a cold start, and the requests in flight
	// probeAfter is when, and how often, a node that has not answered is pinged.
	probeAfter = 25 * time.Millisecond

	// sealNewsTimeout outlasts a leader's tick, with which followers hear of a busy log's last commit.
	sealNewsTimeout = 250 * time.Millisecond

	// anyNode, as relay.Above, is below every node's ID.
	anyNode peer.ID = 1
)

var (
	// errDeclined tells a relaying replica to look for another home.
	errDeclined = errors.New("this node cannot take the stack now")
	// errCutOff means that neither the owner nor any other replica answers. That says more
	// about this node than about the owner, whose stack must not be booted on it.
	errCutOff = errors.New("no other replica answers")
)

// relay passes an Ask from one replica to another.
type relay struct {
	Ask Ask `cbor:"1,keyasint"`
	// Epoch is the newest that the sender knows of. The receiver may replace it.
	Epoch uint64 `cbor:"2,keyasint"`
	// Above asks a receiver that would have to boot the stack to decline if its ID is above this.
	// So a replica with the images goes first, and two without them do not race.
	Above peer.ID `cbor:"3,keyasint,omitempty"`
	// Within, if set, asks a receiver to decline unless it expects to wake the stack as soon as this.
	Within time.Duration `cbor:"4,keyasint,omitempty"`
	// Onward, if set, asks the receiver only to pass the Ask to that node, whose silence it bears for Within.
	Onward peer.ID `cbor:"5,keyasint,omitempty"`
	// Revision, if set, is that of a seal which the receiver may not have heard of, and Images are what it names.
	Revision uint64                       `cbor:"6,keyasint,omitempty"`
	Images   map[app.Part]host.SealedPart `cbor:"7,keyasint,omitempty"`
}

// reply is an Answer, or word of a newer epoch than the one that was asked about.
type reply struct {
	Answer Answer `cbor:"1,keyasint"`
	Newer  *view  `cbor:"2,keyasint,omitempty"`
}

// askOwner bears the owner's silence for as long as the stack's next best home deserves.
// Before a boot it has the others try too: if only this link is cut, the replicas at its
// two ends would take the stack from each other for ever. It fails with peer.ErrUnreachable
// if the owner is silent on this node's word alone.
func (m *Manager) askOwner(ctx context.Context, owner peer.ID, others []peer.ID, request relay, awake, hasImages bool) (reply, error) {
	patience := patienceAsleep
	if awake {
		patience = patienceAwake
	} else if hasImages {
		patience = patienceWithImage
	}
	if hasImages || request.Ask.Wake == "" && !awake {
		return m.relayTo(ctx, owner, request, patience)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		reply
		err error
	}
	around := make(chan result, 1)
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	direct, giveWay := context.WithCancel(ctx)
	defer giveWay()
	go func() {
		m.awaitSilence(watching, owner, patienceWithImage)
		got, err := m.askAround(ctx, owner, others, request, awake, patience)
		if around <- (result{got, err}); !passedOver(err) {
			giveWay()
		}
	}()
	got, err := m.relayTo(direct, owner, request, patience)
	if err == nil || !errors.Is(err, peer.ErrUnreachable) && direct.Err() == nil {
		cancel() // before the watch ends, so that nobody else is asked
		return got, err
	}
	stopWatching()
	other := <-around
	return other.reply, other.err
}

// askAround turns to the other replicas about a silent owner: one may have the images, or reach it.
func (m *Manager) askAround(ctx context.Context, owner peer.ID, others []peer.ID, request relay, awake bool, patience time.Duration) (reply, error) {
	if err := ctx.Err(); err != nil {
		return reply{}, err
	}
	if !awake {
		if got, err := m.relayToAny(ctx, others, relay{Ask: request.Ask, Epoch: request.Epoch, Above: anyNode}); !passedOver(err) {
			return got, err
		}
	}
	request.Onward, request.Within = owner, patience
	return m.relayToAny(ctx, others, request)
}

// awaitSilence returns when the node has been silent for so long, or ctx has ended.
func (m *Manager) awaitSilence(ctx context.Context, node peer.ID, patience time.Duration) {
	for !m.silences.Exceeds(node, patience) && wait.For(ctx, probeAfter) && m.silences.Answers(ctx, node, patience) {
	}
}

// passedOver reports whether err says that another node should be tried.
func passedOver(err error) bool {
	return errors.Is(err, errDeclined) || errors.Is(err, peer.ErrUnreachable) || errors.Is(err, ErrUnknown)
}

// relayToBest offers the stack to a node that has its images, and then to any whose ID is not above a limit.
// It notes the first offer in the request.
func (m *Manager) relayToBest(ctx context.Context, nodes []peer.ID, request *relay, above peer.ID) (reply, error) {
	if state, err := m.Peek(request.Ask.ID); err == nil && !state.Open {
		if got, err := m.relayToHolder(ctx, nodes, *request, state.State); !passedOver(err) {
			return got, err
		} else if !errors.Is(err, errLeaving) { // one that leaves has passed the images on meanwhile
			request.Ask.Offered = state.Revision
		}
	}
	return m.relayToAny(ctx, nodes, relay{Ask: request.Ask, Epoch: request.Epoch, Above: above})
}

// relayToHolder offers the stack to those of the nodes that have the state's images.
func (m *Manager) relayToHolder(ctx context.Context, nodes []peer.ID, request relay, state ledger.State) (reply, error) {
	if failpoint.Removed(failpoint.Offer) {
		return reply{}, errDeclined
	}
	request.Revision, request.Above = state.Revision, anyNode
	if state.SleepsInImages() {
		request.Images = state.Sealed.Parts
	}
	return m.relayToAny(ctx, nodes, request)
}

// relayToAny fails with errDeclined if some node has answered, with errLeaving too if one said so, and else with peer.ErrUnreachable.
func (m *Manager) relayToAny(ctx context.Context, nodes []peer.ID, request relay) (reply, error) {
	failure := peer.ErrUnreachable
	for _, node := range nodes {
		if got, err := m.relayTo(ctx, node, request, patienceAsleep); !passedOver(err) {
			return got, err
		} else if errors.Is(err, errLeaving) {
			failure = declined(errLeaving)
		} else if !errors.Is(err, peer.ErrUnreachable) && !errors.Is(failure, errDeclined) {
			failure = errDeclined
		}
	}
	return reply{}, failure
}

// relayTo asks a node and waits for as long as it answers pings: a wake may be slow.
func (m *Manager) relayTo(ctx context.Context, node peer.ID, request relay, patience time.Duration) (reply, error) {
	if m.silences.Exceeds(node, patience) {
		return reply{}, peer.ErrUnreachable
	}
	call, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		m.awaitSilence(call, node, patience)
		cancel(peer.ErrUnreachable)
	}()
	got, err := peer.Call[reply](call, m.Peers, node, relayCall, request)
	if err != nil && ctx.Err() == nil && call.Err() != nil {
		return reply{}, context.Cause(call)
	}
	return got, err
}

func (m *Manager) serveRelay(ctx context.Context, _ peer.ID, request relay) (reply, error) {
	if request.Onward != 0 {
		got, err := m.relayTo(ctx, request.Onward, relay{Ask: request.Ask, Epoch: request.Epoch}, request.Within)
		if got.Answer.Via = m.self; errors.Is(err, peer.ErrUnreachable) {
			err = errDeclined
		}
		return got, err
	}
	if err := m.awaitReadable(ctx, request.Ask.ID); err != nil {
		return reply{}, declined(err)
	}
	if request.Revision != 0 {
		hearing, cancel := context.WithTimeout(ctx, sealNewsTimeout)
		m.awaitRevision(hearing, request.Ask.ID, request.Revision)
		cancel()
	}
	if request.Above != 0 && m.self > request.Above && !m.Active(request.Ask.ID) && !m.hasImagesFor(request) {
		return reply{}, errDeclined
	}
	if request.Within == 0 {
		return m.serveHere(ctx, request.Ask, request.Epoch)
	}
	if !m.Active(request.Ask.ID) && m.Pace.WakeDelay() > request.Within {
		return reply{}, errDeclined
	}
	request.Ask.isOffer = true
	return m.wakeHere(ctx, request.Ask, request.Epoch) // an offer goes no further, or two could pass it to and fro
}
