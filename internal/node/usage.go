package node

import (
	"context"
	"errors"
	"path/filepath"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
)

// keepUsageAcrossStop takes up the counts that the last run could not commit.
func (n *node) keepUsageAcrossStop() (park func()) {
	path := filepath.Join(n.config.Dir, "usage")
	if err := n.stacks.Outbox.Unpark(path); err != nil {
		n.logger.Error("the usage that was kept at the last stop is lost", "error", err)
	}
	return func() { n.stacks.ParkUsage(path) }
}

func (n *node) listedReplicas(ctx context.Context, id app.ID) ([]peer.ID, error) {
	entry, err := n.cluster.Directory.Lookup(ctx, id.Name())
	if errors.Is(err, directory.ErrNotFound) || err == nil && entry.ID != id {
		return nil, nil
	}
	return entry.Replicas, err
}
