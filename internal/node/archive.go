package node

import (
	"cmp"
	"context"
	"errors"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/api"
	"tidewell/internal/stack/archive"
	"tidewell/internal/store/bucket"
)

// openArchive opens the node's own if location is empty.
func (c Config) openArchive(location string) (*bucket.Bucket, error) {
	if c.ArchiveKeyFile == "" {
		return nil, errors.New("an archive needs --archive-key-file on every node: make one with `openssl rand -hex 32`, and keep a copy outside the cluster")
	}
	key, err := readSecret(c.ArchiveKeyFile)
	if err != nil {
		return nil, err
	}
	return bucket.Open(cmp.Or(location, c.Archive), string(key))
}

func (n *node) newArchiver() error {
	if n.config.Archive == "" {
		return nil
	}
	store, err := n.config.openArchive("")
	if err != nil {
		return err
	}
	n.archiver = archive.New(archive.Options{
		Bucket: store, Cluster: n.cluster, Stacks: n.stacks, Bundles: n.bundles, Clock: n.stacks.Clock, Logger: n.logger,
		Level: n.cluster.Members.Level, EachBill: n.eachBill,
		Roster: func(ctx context.Context) (archive.Roster, directory.Retirements, error) {
			return api.ReadRoster(ctx, n.cluster.Directory)
		},
	})
	n.archiver.Serve(n.cluster.Peers)
	n.metrics.WatchArchive(n.archiver.Lag)
	return nil
}

func (n *node) archiveBases(id app.ID) ([]uint64, bool) {
	if n.archiver == nil {
		return nil, false
	}
	return n.archiver.Bases(id), true
}

// Pointed implements ledger.Hooks.
func (h replicaHooks) Pointed(id app.ID) { h.node.noteForArchive(id) }

func (n *node) noteForArchive(id app.ID) {
	if n.archiver != nil {
		n.archiver.Note(id)
	}
}
