package group

import (
	"context"
	"time"

	"tidewell/internal/store/group/wal"
)

// Few logs write in bulk at once. Each holds a buffer meanwhile, and every small commit waits behind them at the disk.
const (
	bulkWriteBytes, bulkWritesAtOnce = 128 << 10, 3
	// bulkPatience keeps writes that hang from holding up the other groups.
	bulkPatience = 2 * time.Second
)

func (h *Host) awaitTurnToWrite(ctx context.Context, c *wal.Contents) (done func()) {
	bytes := 0
	for _, entry := range c.Entries {
		bytes += len(entry.GetData())
	}
	if bytes < bulkWriteBytes {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, bulkPatience)
	defer cancel()
	select {
	case h.bulkTurns <- struct{}{}:
		return func() { <-h.bulkTurns }
	case <-ctx.Done():
		return func() {}
	}
}
