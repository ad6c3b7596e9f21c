package cli

import (
	"context"

	"tidewell/internal/node"
)

type nodeVerb struct {
	Config node.Config `embed:""`
}

func (v *nodeVerb) Run(ctx context.Context) error { return node.Run(ctx, v.Config) }
