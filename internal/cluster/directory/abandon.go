package directory

import (
	"context"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/gossip"
	"tidewell/internal/cluster/member"
)

// A name is freed only once its stack is destroyed, which is what makes a kept name safe to use.
// The exception is a stack that is given up while its quorum is away and may return. Gossip
// keeps a row for each of those, for ever.
const abandonedKeyPrefix = "abandoned/"

// catchUpTimeout bounds the wait for a neighbour's rows, which probes also bring.
const catchUpTimeout = time.Second

// Abandon has every node stop routing to a stack and delete its replica, now or when it returns.
func (d *Directory) Abandon(id app.ID) error {
	d.members.Gossip.Publish(gossip.Entry{Key: abandonedKeyPrefix + string(id), Value: []byte{1}})
	return d.members.SaveTable()
}

// Abandoned reports whether this node has heard that a stack was given up.
func (d *Directory) Abandoned(id app.ID) bool {
	_, known := d.abandoned.Load(id)
	return known
}

// Era changes whenever a name may have passed from a stack that still exists: one was
// abandoned, or its shard has new members, as after a recovery. What was read before must be read again.
func (d *Directory) Era(name string) uint64 { return d.eras[ShardOfName(name)].Load() }

func (d *Directory) noteAbandoned(e gossip.Entry) {
	id := app.ID(strings.TrimPrefix(e.Key, abandonedKeyPrefix))
	d.abandoned.Store(id, true)
	d.eras[ShardOfName(id.Name())].Add(1)
	if d.server.groups.Holds(GroupID(id)) {
		go func() { _ = d.server.groups.Discard(GroupID(id)) }() // repair tries again
	}
}

// CatchUp fetches the rows that this node has missed while it was stopped.
func (d *Directory) CatchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range d.members.Neighbours()[1:] {
		if n.Health == member.Up {
			calls.Go(func() { _ = d.members.Gossip.Reconcile(ctx, n.ID) })
		}
	}
	calls.Wait()
}
