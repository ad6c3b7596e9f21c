package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const (
	serveCall = "directory.serve"
	// linger keeps a shard loaded, and so its leader elected, between requests.
	linger = time.Minute
)

// request has exactly one of its pointers set.
type request struct {
	Shard  Shard   `cbor:"1,keyasint"`
	Hint   *string `cbor:"2,keyasint,omitempty"`
	Get    *string `cbor:"3,keyasint,omitempty"`
	Scan   *scan   `cbor:"4,keyasint,omitempty"`
	Change *change `cbor:"5,keyasint,omitempty"`
	// Tried lists replicas that the caller need not be sent to.
	Tried   []peer.ID `cbor:"6,keyasint,omitempty"`
	Relayed bool      `cbor:"7,keyasint,omitempty"`
	// Expires, unless zero, is the index in the shard's log from which Change is too late to be proposed.
	Expires uint64 `cbor:"8,keyasint,omitempty"`
	// AnyCopy lets a Scan do without the quorum.
	AnyCopy bool `cbor:"9,keyasint,omitempty"`
}

func (r request) needsQuorum() bool { return r.Hint == nil && !r.AnyCopy }

type scan struct {
	Prefix string `cbor:"1,keyasint"`
	After  string `cbor:"2,keyasint"`
	Limit  int    `cbor:"3,keyasint"`
}

type reply struct {
	Entries []Entry `cbor:"1,keyasint,omitempty"`
	More    bool    `cbor:"2,keyasint,omitempty"` // the scan stopped short
	Version uint64  `cbor:"3,keyasint,omitempty"`
	// Leader, if set, means that nothing was done: ask there.
	Leader peer.ID `cbor:"4,keyasint,omitempty"`
	// Committed is how far the shard's log had come at a read with a quorum.
	Committed uint64 `cbor:"5,keyasint,omitempty"`
	// Expired says that the change was not proposed this time.
	Expired bool `cbor:"6,keyasint,omitempty"`
	// Guarded says that the version that was read, or written with a guard, has one.
	Guarded bool `cbor:"7,keyasint,omitempty"`
}

var errNotLoaded = errors.New("shard is not loaded")

// server answers requests from the shards on this node.
type server struct {
	members *member.List
	peers   *peer.Transport
	groups  *group.Host

	mu     sync.Mutex
	pinned map[Shard]*pin
}

type pin struct {
	handle *group.Handle
	expiry *time.Timer
}

func newServer(members *member.List, groups *group.Host) *server {
	s := &server{members: members, peers: members.Peers, groups: groups, pinned: map[Shard]*pin{}}
	peer.Handle(s.peers, serveCall, s.serve)
	return s
}

func (s *server) serve(ctx context.Context, _ peer.ID, req request) (reply, error) {
	shard, err := s.groups.Open(req.Shard.Group())
	if err != nil {
		return reply{}, err
	}
	defer s.keep(req.Shard, shard)
	if leader := shard.Leader(); req.needsQuorum() && s.defersTo(leader) && !req.Relayed {
		if !slices.Contains(req.Tried, leader) {
			return reply{Leader: leader}, nil
		}
		// One caller's trouble in reaching the leader is no reason to depose it.
		if answersPing(ctx, s.peers, leader) {
			req.Relayed = true
			// It may fail because that node leads no more, or has left the shard.
			if r, err := peer.CallDirect[reply](ctx, s.peers, leader, serveCall, req); err == nil || ctx.Err() != nil {
				return r, err
			}
		}
	}
	r, err := answer(ctx, shard, req)
	if behind, ok := errors.AsType[*group.Behind](err); ok && !slices.Contains(req.Tried, behind.Node) {
		return reply{Leader: behind.Node}, nil
	}
	return r, err
}

// defersTo reports whether this node leaves a shard to its present leader. It takes over from a slow one.
func (s *server) defersTo(leader peer.ID) bool {
	self := s.peers.Self()
	return leader != 0 && leader != self && (!s.isSlow(leader) || s.isSlow(self))
}

func (s *server) isSlow(id peer.ID) bool {
	n, _ := s.members.Get(id)
	return n.Slow
}

func answer(ctx context.Context, shard *group.Handle, req request) (reply, error) {
	if !req.needsQuorum() {
		return read(shard, req)
	}
	if err := shard.Lead(ctx); err != nil {
		return reply{}, fmt.Errorf("lead shard: %w", err)
	}
	if req.Change != nil {
		if stored, committed := shard.Progress(); req.Expires != 0 && max(stored, committed) >= req.Expires {
			return reply{Expired: true}, nil
		}
		record, err := req.Change.format().Encode(req.Change)
		if err != nil {
			return reply{}, err
		}
		_, verdict, err := shard.Propose(record).Wait(ctx)
		version, _ := verdict.(uint64)
		if err != nil || !req.Change.Guard {
			return reply{Version: version}, err
		}
		// The verdict may be that on an earlier copy of the request, which had lost its guard on the way.
		now, err := read(shard, request{Hint: &req.Change.Key})
		return reply{Version: version, Guarded: now.Guarded && now.Entries[0].Version == version}, err
	}
	if err := shard.Confirm(ctx); err != nil {
		return reply{}, fmt.Errorf("confirm shard: %w", err)
	}
	r, err := read(shard, req)
	_, r.Committed = shard.Progress()
	return r, err
}

func read(shard *group.Handle, req request) (reply, error) {
	deposed := shard.Deposed()
	store, ok := shard.Machine().(*store)
	if !ok {
		return reply{}, errNotLoaded
	}
	if req.Hint != nil {
		return store.get(*req.Hint), nil
	} else if req.AnyCopy && req.Scan != nil {
		return store.scan(*req.Scan), nil
	}
	select {
	case <-deposed: // the machine may be a reloaded one that has not caught up
		return reply{}, group.ErrNotLeader
	default:
	}
	switch {
	case req.Get != nil:
		return store.get(*req.Get), nil
	case req.Scan != nil:
		return store.scan(*req.Scan), nil
	}
	return reply{}, errors.New("empty directory request")
}

// keep takes over an open handle, in place of the shard's last one.
func (s *server) keep(shard Shard, handle *group.Handle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.pinned[shard]; old != nil {
		old.release()
	}
	s.pinned[shard] = &pin{handle, time.AfterFunc(linger, handle.Close)}
}

func (p *pin) release() {
	if p.expiry.Stop() {
		p.handle.Close()
	}
}

func (s *server) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pinned {
		p.release()
	}
}
