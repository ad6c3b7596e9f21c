package repair

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/peer"
)

// askEach runs ask for all the nodes, many at once and each with its own time limit. It returns the first error, once all have ended.
func askEach(ctx context.Context, nodes []peer.ID, ask func(context.Context, peer.ID) error) error {
	var calls errgroup.Group
	calls.SetLimit(censusParallel)
	for _, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, censusTimeout)
			defer cancel()
			return ask(ctx, node)
		})
	}
	return calls.Wait()
}
