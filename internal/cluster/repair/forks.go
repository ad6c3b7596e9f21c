package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/gossip"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// Each node lists its forks in one row of the gossip table. Unlike a record in
// the group's log, that reaches every node while the group has no quorum.
const (
	forksKeyPrefix = "forks/"

	forksCall, dropForkCall, openForkCall = "repair.forks", "repair.drop-fork", "repair.open-fork"
)

// Fork is what a node has of a history that its group does not follow.
type Fork struct {
	group.Fork
	Node peer.ID
}

// forkBoard is what the nodes have announced.
type forkBoard struct {
	announcing    sync.Mutex
	ownRowChanged chan struct{} // as when one from an earlier run comes back

	mu   sync.Mutex
	rows map[peer.ID]forkRow
}

type forkRow struct {
	version uint64
	forks   []group.Fork
}

type openForkRequest struct {
	Fork group.Fork `cbor:"1,keyasint"`
	Name string     `cbor:"2,keyasint"`
}

func (r *Repairer) startForks() {
	r.board.rows, r.board.ownRowChanged = map[peer.ID]forkRow{}, make(chan struct{}, 1)
	r.Members.Gossip.Observe(forksKeyPrefix, r.noteForks)
	peer.Handle(r.Members.Peers, forksCall, func(context.Context, peer.ID, struct{}) ([]group.Fork, error) { return r.Groups.Forks(), nil })
	peer.Handle(r.Members.Peers, dropForkCall, r.serveDropFork)
	peer.Handle(r.Members.Peers, openForkCall, r.serveOpenFork)
	r.loops.Go(func() {
		for r.ctx.Err() == nil {
			if err := r.announceForks(r.ctx); err != nil {
				r.Logger.Warn("cannot yet revoke the tokens of a shard whose history has forked", "error", err)
				wait.For(r.ctx, r.Tick)
				continue
			}
			select {
			case <-r.Groups.ForksChanged():
			case <-r.board.ownRowChanged:
			case <-r.ctx.Done():
			}
			wait.For(r.ctx, r.Tick/10)
		}
	})
}

func (r *Repairer) noteForks(e gossip.Entry) {
	row := forkRow{version: e.Version}
	node, err := peer.ParseID(e.Key[len(forksKeyPrefix):])
	if err != nil || cbor.Unmarshal(e.Value, &row.forks) != nil {
		return
	}
	for _, f := range row.forks {
		if shard, ok := directory.ShardOf(f.Group); ok {
			r.Directory.EndEra(shard)
		}
	}
	r.board.mu.Lock()
	defer r.board.mu.Unlock()
	if r.board.rows[node] = row; node == r.self {
		wait.Notify(r.board.ownRowChanged)
	}
}

// announceForks brings this node's row up to date. A shard's lost history may have revoked
// any of its tokens, so they are all revoked. The row then records that this was done.
func (r *Repairer) announceForks(ctx context.Context) (failed error) {
	r.board.announcing.Lock()
	defer r.board.announcing.Unlock()
	r.board.mu.Lock()
	announced := r.board.rows[r.self]
	r.board.mu.Unlock()
	forks := slices.DeleteFunc(r.Groups.Forks(), func(f group.Fork) bool {
		var err error
		if shard, ok := directory.ShardOf(f.Group); ok && f.Kind == group.SetAside && !slices.Contains(announced.forks, f) {
			err = r.Directory.RevokeTokens(ctx, shard)
		}
		failed = errors.Join(failed, err)
		return err != nil || f.Kind == group.Tail
	})
	if slices.Equal(forks, announced.forks) {
		return failed
	}
	value, _ := cbor.Marshal(forks) // strings and numbers always encode
	r.Members.Gossip.Publish(gossip.Entry{Key: forksKeyPrefix + r.self.String(), Version: announced.version + 1, Value: value})
	return failed
}

// Forks returns, from memory, the replicas that are set aside or tied anywhere. An app's end does not end them.
func (r *Repairer) Forks() []Fork { return r.announced(func(group.Fork) bool { return true }) }

// ForksOf is Forks for one group.
func (r *Repairer) ForksOf(id group.ID) []Fork {
	return r.announced(func(f group.Fork) bool { return f.Group == id })
}

func (r *Repairer) announced(wanted func(group.Fork) bool) (forks []Fork) {
	r.board.mu.Lock()
	rows := maps.Clone(r.board.rows)
	r.board.mu.Unlock()
	for node, row := range rows {
		if !r.Members.Removed(node) {
			forks = appendForks(forks, node, row.forks, wanted)
		}
	}
	return sortForks(forks)
}

// ForksAndTails is Forks with the tails on the nodes that answer.
func (r *Repairer) ForksAndTails(ctx context.Context) []Fork {
	var mu sync.Mutex // guards forks
	forks := r.Forks()
	_ = askEach(ctx, placement.IDs(r.upNodes()), func(ctx context.Context, node peer.ID) error {
		kept, _ := peer.Call[[]group.Fork](ctx, r.Members.Peers, node, forksCall, struct{}{})
		mu.Lock()
		defer mu.Unlock()
		forks = appendForks(forks, node, kept, func(f group.Fork) bool { return f.Kind == group.Tail })
		return nil
	})
	return sortForks(forks)
}

func appendForks(forks []Fork, node peer.ID, its []group.Fork, wanted func(group.Fork) bool) []Fork {
	for _, f := range its {
		if wanted(f) {
			forks = append(forks, Fork{f, node})
		}
	}
	return forks
}

func sortForks(forks []Fork) []Fork {
	slices.SortFunc(forks, func(a, b Fork) int { return cmp.Or(cmp.Compare(a.Name(), b.Name()), cmp.Compare(a.Node, b.Node)) })
	return forks
}

// DropFork deletes a kept copy, and with it the warnings. Nothing calls this but the operator's order.
func (r *Repairer) DropFork(ctx context.Context, f Fork) error {
	return r.orderFork(ctx, f.Node, dropForkCall, f.Fork)
}

// OpenFork turns a stack's kept copy into a new app.
func (r *Repairer) OpenFork(ctx context.Context, f Fork, name string) error {
	return r.orderFork(ctx, f.Node, openForkCall, openForkRequest{f.Fork, name})
}

func (r *Repairer) orderFork(ctx context.Context, node peer.ID, call string, req any) error {
	_, err := peer.Call[struct{}](ctx, r.Members.Peers, node, call, req)
	if err == nil && node != r.self {
		_ = r.Members.Gossip.Reconcile(ctx, node) // else the news comes a little later
	}
	return err
}

// takeFork lets no fork go before its tokens have.
func (r *Repairer) takeFork(ctx context.Context, take func() error) error {
	if err := r.announceForks(ctx); err != nil {
		return err
	}
	err := take()
	_ = r.announceForks(ctx) // the loop tries again
	return err
}

func (r *Repairer) serveDropFork(ctx context.Context, _ peer.ID, f group.Fork) (struct{}, error) {
	return struct{}{}, r.takeFork(ctx, func() error { return r.Groups.DropFork(f) })
}

// serveOpenFork names the stack once it exists. If that fails it is among the nameless, which `recover` names.
func (r *Repairer) serveOpenFork(ctx context.Context, _ peer.ID, req openForkRequest) (none struct{}, err error) {
	original, _ := directory.StackOf(req.Fork.Group)
	entry := directory.App{ID: original.Account().NewApp(req.Name)}
	id := directory.GroupID(entry.ID)
	if entry.Tenure, err = r.Directory.NextTenure(ctx, req.Name); err != nil {
		return none, err
	}
	partner := r.partner()
	if err := r.takeFork(ctx, func() error { return r.Groups.ReviveFork(req.Fork, id, partner) }); err != nil {
		return none, err
	}
	defer r.Nudge()
	members, err := r.Groups.Members(id)
	var winner directory.App
	if entry.Replicas, entry.MovedAt = members.Voters, members.Index; err == nil {
		winner, err = r.Directory.Claim(r.ctx, entry)
	}
	if err == nil && winner.ID != entry.ID {
		err = ErrNameTaken
	}
	if err != nil {
		return none, fmt.Errorf("the copy is open, and `tidewell recover %s` gives it its name: %w", req.Name, err)
	}
	if _, err := r.resume(ctx, id, partner); err != nil {
		return none, fmt.Errorf("the copy is now the app %s, which is not ready: %w", req.Name, err)
	}
	return none, nil
}
