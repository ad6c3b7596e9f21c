package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// relayer passes asks to other replicas, and knows how long to wait for each.
type relayer struct {
	peers    *peer.Transport
	silences *Silences
}

// askOwner bears the owner's silence for as long as the stack's next best home deserves.
// Before a boot it has the others try too: if only this link is cut, the replicas at its
// two ends would take the stack from each other for ever. It fails with peer.ErrUnreachable
// if the owner is silent on this node's word alone.
func (r *relayer) askOwner(ctx context.Context, owner peer.ID, others []peer.ID, request relay, awake, hasImages bool) (reply, error) {
	patience := patienceAsleep
	if awake {
		patience = patienceAwake
	} else if hasImages {
		patience = patienceWithImage
	}
	if hasImages || request.Ask.Wake == "" && !awake {
		return r.relayTo(ctx, owner, request, patience)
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
		r.awaitSilence(watching, owner, patienceWithImage)
		got, err := r.askAround(ctx, owner, others, request, awake, patience)
		if around <- (result{got, err}); !passedOver(err) {
			giveWay()
		}
	}()
	got, err := r.relayTo(direct, owner, request, patience)
	if err == nil || !errors.Is(err, peer.ErrUnreachable) && direct.Err() == nil {
		cancel() // before the watch ends, so that nobody else is asked
		return got, err
	}
	stopWatching()
	other := <-around
	return other.reply, other.err
}

// askAround turns to the other replicas about a silent owner: one may have the images, or reach it.
func (r *relayer) askAround(ctx context.Context, owner peer.ID, others []peer.ID, request relay, awake bool, patience time.Duration) (reply, error) {
	if err := ctx.Err(); err != nil {
		return reply{}, err
	}
	if !awake {
		if got, err := r.relayToAny(ctx, others, relay{Ask: request.Ask, Epoch: request.Epoch, Above: anyNode}); !passedOver(err) {
			return got, err
		}
	}
	request.Onward, request.Within = owner, patience
	return r.relayToAny(ctx, others, request)
}

// awaitSilence returns when the node has been silent for so long, or ctx has ended.
func (r *relayer) awaitSilence(ctx context.Context, node peer.ID, patience time.Duration) {
	for !r.silences.Exceeds(node, patience) && wait.For(ctx, probeAfter) && r.silences.Answers(ctx, node, patience) {
	}
}

// relayToHolder offers the stack to those of the nodes that have the state's images.
func (r *relayer) relayToHolder(ctx context.Context, nodes []peer.ID, request relay, state ledger.State) (reply, error) {
	request.Revision, request.Above = state.Revision, anyNode
	if sleepsInImages(state) {
		request.Images = state.Sealed.Parts
	}
	return r.relayToAny(ctx, nodes, request)
}

// relayToAny fails with errDeclined if some node has answered, with errLeaving too if one said so, and else with peer.ErrUnreachable.
func (r *relayer) relayToAny(ctx context.Context, nodes []peer.ID, request relay) (reply, error) {
	failure := peer.ErrUnreachable
	for _, node := range nodes {
		if got, err := r.relayTo(ctx, node, request, patienceAsleep); !passedOver(err) {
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
func (r *relayer) relayTo(ctx context.Context, node peer.ID, request relay, patience time.Duration) (reply, error) {
	if r.silences.Exceeds(node, patience) {
		return reply{}, peer.ErrUnreachable
	}
	call, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		r.awaitSilence(call, node, patience)
		cancel(peer.ErrUnreachable)
	}()
	got, err := peer.Call[reply](call, r.peers, node, relayCall, request)
	if err != nil && ctx.Err() == nil && call.Err() != nil {
		return reply{}, context.Cause(call)
	}
	return got, err
}
