package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/host"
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

// passedOver reports whether err says that another node should be tried.
func passedOver(err error) bool {
	return errors.Is(err, errDeclined) || errors.Is(err, peer.ErrUnreachable) || errors.Is(err, ErrUnknown)
}

// relayToBest offers the stack to a node that has its images, and then to any whose ID is not above a limit.
// It notes the first offer in the request.
func (m *Manager) relayToBest(ctx context.Context, nodes []peer.ID, request *relay, above peer.ID) (reply, error) {
	if state, err := m.Peek(request.Ask.ID); err == nil && !state.Open {
		if got, err := m.relayer.relayToHolder(ctx, nodes, *request, state); !passedOver(err) {
			return got, err
		} else if !errors.Is(err, errLeaving) { // one that leaves has passed the images on meanwhile
			request.Ask.Offered = state.Revision
		}
	}
	return m.relayer.relayToAny(ctx, nodes, relay{Ask: request.Ask, Epoch: request.Epoch, Above: above})
}

// firstToAgree puts a question to all the nodes at once. It returns 0 if none agrees in time.
func firstToAgree(ctx context.Context, nodes []peer.ID, patience time.Duration, agrees func(context.Context, peer.ID) bool) peer.ID {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make(chan peer.ID, len(nodes))
	for _, node := range nodes {
		go func() {
			if !agrees(ctx, node) {
				node = 0
			}
			answers <- node
		}()
	}
	for range nodes {
		if node := <-answers; node != 0 {
			return node
		}
	}
	return 0
}

func (m *Manager) serveRelay(ctx context.Context, _ peer.ID, request relay) (reply, error) {
	if request.Onward != 0 {
		got, err := m.relayer.relayTo(ctx, request.Onward, relay{Ask: request.Ask, Epoch: request.Epoch}, request.Within)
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
	if id := request.Ask.ID; request.Above != 0 && m.self > request.Above && !m.Active(id) && !m.hasImagesFor(request) {
		return reply{}, errDeclined
	}
	if request.Within == 0 {
		return m.serveHere(ctx, request.Ask, request.Epoch)
	}
	if !m.Active(request.Ask.ID) && m.Pace.WakeDelay() > request.Within {
		return reply{}, errDeclined
	}
	return m.wakeHere(ctx, request.Ask, request.Epoch) // an offer goes no further, or two could pass it to and fro
}
