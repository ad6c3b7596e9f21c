package cluster

import (
	"context"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// registry is the directory as a group.Registry. The groups start first, as the directory is made of them.
type registry struct {
	ready     chan struct{} // closed once directory is set
	directory *directory.Directory
}

func (r *registry) open(d *directory.Directory) {
	r.directory = d
	close(r.ready)
}

func (r *registry) Expect(ctx context.Context, id group.ID, members group.Members, fresh peer.ID) error {
	if err := wait.On(ctx, r.ready); err != nil {
		return err
	}
	return r.directory.Expect(ctx, id, members, fresh)
}

func (r *registry) Since(ctx context.Context, id group.ID, index uint64) (later, joining []peer.ID, _ error) {
	if err := wait.On(ctx, r.ready); err != nil {
		return nil, nil, err
	}
	listed, err := r.directory.Locate(ctx, id)
	if listed.Index > index {
		later = listed.Voters
	}
	return later, listed.Joining, err
}
