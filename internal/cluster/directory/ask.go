package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

const (
	// hintHedge is how long a replica may take over a hint before the next is asked too.
	hintHedge = 50 * time.Millisecond
	// Asking a second replica for a quorum may start a rival election, which on slow
	// disks starves both. So one that answers pings in time is given quorumPatience.
	pingAfter      = 100 * time.Millisecond
	pingTimeout    = 600 * time.Millisecond
	quorumPatience = 3 * time.Second

	retryGap    = 25 * time.Millisecond
	callTimeout = 10 * time.Second
)

// attempt is news of one call. One that has stalled may still bring a reply later.
type attempt struct {
	node    peer.ID
	stalled bool
	slow    bool // it has stalled, but answers pings
	reply   reply
	err     error
}

// askReplicas goes round a shard's replicas until one succeeds. Every request is safe to repeat.
func (d *Directory) askReplicas(ctx context.Context, req request) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	news := make(chan attempt)
	busy, slow := map[peer.ID]bool{}, false
	lastErr := errors.New("no replica answered")
	var queue []peer.ID
	next := time.NewTimer(0)
	defer next.Stop()
	for rounds := 0; ; {
		select {
		case <-ctx.Done():
			return reply{}, d.unavailable(req.Shard, slow, lastErr)
		case got := <-news:
			slow = slow || got.slow
			switch busy[got.node] = got.stalled; {
			case got.err != nil:
				lastErr = got.err
			case got.reply.Leader != 0:
				queue = append([]peer.ID{got.reply.Leader, got.node}, queue...)
			case !got.stalled:
				return got.reply, nil
			}
			if len(queue) > 0 {
				next.Reset(0)
			} else {
				next.Reset(time.Duration(min(rounds, 8)) * rand.N(2*retryGap))
			}
		case <-next.C:
			if len(queue) == 0 {
				queue, rounds = d.askOrder(req), rounds+1
				req.Tried = slices.DeleteFunc(slices.Clone(queue), func(id peer.ID) bool { return d.rank(id) < absent && !busy[id] })
			}
			if queue = slices.DeleteFunc(queue, func(id peer.ID) bool { return busy[id] }); len(queue) == 0 {
				next.Reset(retryGap) // all are being asked, or gossip has not brought the map yet
				continue
			}
			go d.try(ctx, queue[0], req, news)
			busy[queue[0]], req.Tried, queue = true, append(slices.Clip(req.Tried), queue[0]), queue[1:]
		}
	}
}

// unavailable tells a shard that is overrun from one that lacks its quorum: a quorum is up, and one of them was slow.
func (d *Directory) unavailable(shard Shard, slow bool, lastErr error) error {
	if slow && d.HasQuorum(shard) {
		if d.countUp(shard) < len(d.Voters(shard)) {
			return fmt.Errorf("%w: shard %d: %w, or were rebooted and wait for one that is down", ErrUnavailable, shard, ErrSlow)
		}
		return fmt.Errorf("%w: shard %d: %w", ErrUnavailable, shard, ErrSlow)
	}
	return fmt.Errorf("%w: shard %d: %s", ErrUnavailable, shard, lastErr.Error())
}

func (d *Directory) try(ctx context.Context, node peer.ID, req request, news chan<- attempt) {
	tell := func(ctx context.Context, a attempt) {
		select {
		case news <- a:
		case <-ctx.Done():
		}
	}
	calling, answered := context.WithCancel(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		if asked := time.Now(); d.stalls(calling, node, req) {
			tell(calling, attempt{node: node, stalled: true, slow: time.Since(asked) >= quorumPatience})
		}
	}()
	reply, err := peer.CallDirect[reply](ctx, d.members.Peers, node, serveCall, req)
	answered()
	<-watched
	tell(ctx, attempt{node: node, reply: reply, err: err})
}

// stalls reports true once it is time to ask another replica, or false if ctx ends first.
func (d *Directory) stalls(ctx context.Context, node peer.ID, req request) bool {
	if !req.needsQuorum() {
		return wait.For(ctx, hintHedge)
	}
	for asked := time.Now(); time.Since(asked) < quorumPatience && wait.For(ctx, pingAfter+time.Since(asked)/2); {
		if !answersPing(ctx, d.members.Peers, node) {
			break
		}
	}
	return ctx.Err() == nil
}

func answersPing(ctx context.Context, peers *peer.Transport, node peer.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	return peers.Ping(ctx, node) == nil
}

// askOrder puts nodes that are up first, and the slow among them last. For a quorum all nodes ask in the same order, so that one
// replica keeps the lead. For a hint each has its own, which is the same for all shards, so that it needs few connections.
func (d *Directory) askOrder(req request) []peer.ID {
	voters := d.Voters(req.Shard)
	if len(voters) == 0 {
		return nil
	}
	self, first := d.members.Peers.Self(), int(req.Shard)%len(voters)
	order := slices.Concat(voters[first:], voters[:first])
	if !req.needsQuorum() {
		const scramble = 0x9e3779b97f4a7c15 // leaves this node itself at zero
		slices.SortFunc(order, func(a, b peer.ID) int { return cmp.Compare((a^self)*scramble, (b^self)*scramble) })
	}
	slices.SortStableFunc(order, func(a, b peer.ID) int { return d.rank(a) - d.rank(b) })
	return order
}

// The ranks of nodes, in the order in which they are asked.
const (
	quick = iota
	slowed
	absent
)

func (d *Directory) rank(id peer.ID) int {
	switch n, _ := d.members.Get(id); {
	case n.Health != member.Up:
		return absent + int(n.Health-member.Down)
	case n.Slow:
		return slowed
	}
	return quick
}

// HasQuorum reports whether gossip lists most of a shard's nodes as up.
func (d *Directory) HasQuorum(shard Shard) bool { return 2*d.countUp(shard) > len(d.Voters(shard)) }

// CanConfirm is HasQuorum for a name's shard. If one of its nodes is down it also asks, as the others may be waiting for that one.
func (d *Directory) CanConfirm(ctx context.Context, name string) bool {
	if shard := ShardOfName(name); !d.HasQuorum(shard) || d.countUp(shard) == len(d.Voters(shard)) {
		return d.HasQuorum(shard)
	}
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	_, err := d.Lookup(ctx, name)
	return err == nil || errors.Is(err, ErrNotFound)
}

func (d *Directory) countUp(shard Shard) (up int) {
	for _, id := range d.Voters(shard) {
		if d.rank(id) < absent {
			up++
		}
	}
	return up
}
