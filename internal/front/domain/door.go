package domain

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
)

// A domain's door is the first replica of its app, as last noted. It is read beside the domain, so that an entry
// dials while it looks the name up. A wrong one costs a connection, and the entry that meets it mends it.

// doorPatience is how much longer than the domain's own entry the door is waited for.
const doorPatience = 2 * time.Millisecond

func doorKey(host string) string { return "domain-door/" + host }

// HintWithDoor implements route.DomainHints.
func (k *Keeper) HintWithDoor(ctx context.Context, host string) (app.ID, peer.ID, error) {
	doors, owners := make(chan peer.ID, 1), make(chan app.ID, 1)
	go func() {
		ctx, cancel := context.WithTimeout(k.cluster.Context(), editTimeout)
		defer cancel()
		entry, _ := k.cluster.Directory.Peek(ctx, doorKey(host))
		door, _ := peer.ParseID(string(entry.Value))
		doors <- door
		if id := <-owners; id != "" {
			k.mendDoor(id, host, door)
		}
	}()
	id, err := k.Hint(ctx, host)
	if owners <- id; err != nil {
		return id, 0, err
	}
	select {
	case door := <-doors:
		return id, door, nil
	case <-time.After(doorPatience):
		return id, 0, nil
	}
}

func (k *Keeper) mendDoor(id app.ID, host string, known peer.ID) {
	_, _, _ = k.doors.Do(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(k.cluster.Context(), editTimeout)
		defer cancel()
		named, err := k.cluster.Directory.HintApp(ctx, id.Name())
		if err != nil || named.ID != id || len(named.Replicas) == 0 || named.Replicas[0] == known {
			return nil, err
		}
		return k.cluster.Directory.Put(ctx, doorKey(host), []byte(named.Replicas[0].String()), directory.AnyVersion)
	})
}

// dropDoor does not wait: the door's shard is no reason for a removal to fail.
func (k *Keeper) dropDoor(host string) {
	go func() { _ = k.cluster.Directory.Delete(k.cluster.Context(), doorKey(host), directory.AnyVersion) }()
}
