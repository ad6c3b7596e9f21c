package node

import (
	"context"
	"path/filepath"
	"sync"

	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// keepStock lets the databases here share the blocks of an empty one, also on a node that has never been the home of a new one.
func (n *node) keepStock() (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	missing := make(chan struct{}, 1)
	n.ledgers.Stock = volume.OpenStock(filepath.Join(n.config.Dir, "stock"), func() { wait.Notify(missing) })
	var filling sync.WaitGroup
	filling.Go(func() {
		for wait.On(ctx, missing) == nil {
			n.pace.MakeWay(ctx, "")
			n.host.EmptyDatabase(ctx)
		}
	})
	return func() { cancel(); filling.Wait() }
}

// restock is host.Options.OnPrepared.
func (n *node) restock(dir string) {
	if err := n.ledgers.Stock.Fill(dir); err != nil {
		n.logger.Warn("new databases here will share no blocks", "error", err)
	}
}
