package stack

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

const (
	relayCall = "stack.relay"

	// probeAfter is when, and how often, a node that has not answered is pinged.
	probeAfter = 25 * time.Millisecond

	// sealNewsTimeout outlasts a leader's tick, with which followers hear of a busy log's last commit.
	sealNewsTimeout = 250 * time.Millisecond
)

// Refusals cross the wire as these errors, which are matched by their text.
var (
	errDeclined = errors.New("this node cannot take the stack now")
	errLeaving  = life.ErrAway                        // comes with errDeclined
	errWaiting  = errors.New("it waits for a quorum") // likewise
)

var refusalErrors = [...]error{
	home.Silent: peer.ErrUnreachable, home.Declined: errDeclined, home.Leaving: declined(errLeaving), home.Waiting: declined(errWaiting),
}

// refusalOf returns 0 unless err says that another node should be tried.
func refusalOf(err error) home.Refusal {
	switch {
	case errors.Is(err, peer.ErrUnreachable):
		return home.Silent
	case !errors.Is(err, errDeclined) && !errors.Is(err, ErrUnknown):
		return 0
	case errors.Is(err, errWaiting):
		return home.Waiting
	case errors.Is(err, errLeaving):
		return home.Leaving
	}
	return home.Declined
}

func declined(err error) error {
	if err == nil || errors.Is(err, ErrUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", errDeclined, err)
}

// relay passes an Ask from one replica to another.
type relay struct {
	Ask Ask `cbor:"1,keyasint"`
	// Epoch is the newest that the sender knows of. The receiver may replace it.
	Epoch uint64 `cbor:"2,keyasint"`
	home.Terms
	// Revision, if set, is that of a seal which the receiver may not have heard of, and Images are what it names.
	Revision uint64                       `cbor:"6,keyasint,omitempty"`
	Images   map[app.Part]host.SealedPart `cbor:"7,keyasint,omitempty"`
}

// reply is an Answer, or word of a newer epoch than the one that was asked about.
type reply struct {
	Answer Answer `cbor:"1,keyasint"`
	Newer  *view  `cbor:"2,keyasint,omitempty"`
}

// awaitSilence returns when the node has been silent for so long, or ctx has ended.
func (m *Manager) awaitSilence(ctx context.Context, node peer.ID, patience time.Duration) {
	for !m.silences.Exceeds(node, m.stretch(node, patience)) && wait.For(ctx, probeAfter) && m.silences.Answers(ctx, node, m.stretch(node, patience)) {
	}
}

func (m *Manager) stretch(node peer.ID, patience time.Duration) time.Duration {
	if patience == home.PatienceWithImage && m.isListedDown(node) {
		return home.PatienceListedDown
	}
	return home.Stretch(patience, m.silences.LongestStall(node))
}

// askRounds returns the first outcome that is no refusal, or else the last round's. The state has the seal that a round may name.
func (m *Manager) askRounds(ctx context.Context, request relay, state ledger.State, rounds ...home.Round) (reply, error) {
	var refusal home.Refusal
	for _, round := range rounds {
		request := relay{Ask: request.Ask, Epoch: request.Epoch, Terms: round.Terms}
		if round.NamesSeal {
			if failpoint.Removed(failpoint.Offer) {
				return reply{}, errDeclined
			}
			if request.Revision = state.Revision; state.SleepsInImages() {
				request.Images = state.Sealed.Parts
			}
		}
		refusal = home.Silent
		for _, node := range round.Nodes {
			got, err := m.relayTo(ctx, node, request, round.Patience)
			if refusalOf(err) == 0 {
				return got, err
			}
			refusal = max(refusal, refusalOf(err))
		}
	}
	return reply{}, refusalErrors[refusal]
}

// relayTo asks a node and waits for as long as it answers pings: a wake may be slow.
func (m *Manager) relayTo(ctx context.Context, node peer.ID, request relay, patience time.Duration) (reply, error) {
	if m.silences.Exceeds(node, m.stretch(node, patience)) {
		return reply{}, peer.ErrUnreachable
	}
	call, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		m.awaitSilence(call, node, patience)
		cancel(peer.ErrUnreachable)
	}()
	request.Ask = request.Ask.timed()
	got, err := peer.CallDirect[reply](call, m.Peers, node, relayCall, request)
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
	request.Ask.isRelayed = true
	if request.Revision != 0 {
		hearing, cancel := context.WithTimeout(ctx, sealNewsTimeout)
		m.awaitRevision(hearing, request.Ask.ID, request.Revision)
		cancel()
	}
	if request.NeedImages(m.self) && !m.Active(request.Ask.ID) && !m.hasImagesFor(request) {
		// The sender may wait for a quorum that is no more. One that has this revision only knows of a withdrawal.
		state, _ := m.Peek(request.Ask.ID)
		if newer := m.newerThan(request.Epoch, state.State); newer != nil && request.Revision != 0 && state.Revision > request.Revision {
			return reply{Newer: newer}, nil
		}
		return reply{}, errDeclined
	}
	if !request.IsOffer() {
		return m.serveHere(ctx, request.Ask, request.Epoch)
	}
	delay := m.Pace.WakeDelay()
	if !request.NeedImages(m.self) {
		delay += m.Pace.BootWait()
	}
	if !m.Active(request.Ask.ID) && delay > request.Within {
		return reply{}, errDeclined
	}
	request.Ask.isOffer = true
	return m.wakeHere(ctx, request.Ask, request.Epoch) // an offer goes no further, or two could pass it to and fro
}
