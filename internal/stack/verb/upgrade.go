package verb

import (
	"context"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/host/backup"
	"tidewell/internal/stack"
)

// UpgradeDatabase gives the database another major version of PostgreSQL, and restarts the app. The way back is a point like a restore's.
func UpgradeDatabase(ctx context.Context, v stack.Visit, u backup.Upgrade, notes io.Writer) error {
	return replaceData(ctx, v, backup.Source{Notes: notes}, func(instance stack.Instance, room stages, source backup.Source) error {
		source.BeforeSwap = room.openingAfter(func(ctx context.Context) error { return markBefore(ctx, v, app.BeforeRestore, source.Notes) })
		return instance.UpgradeDatabase(ctx, u, source)
	})
}
