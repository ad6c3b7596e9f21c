package archive

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell/internal/app"
)

const scrubEvery = 7 * 24 * time.Hour

// scrubIsDue reports whether a stack's own moment of the week has passed since the last look, so that a restart puts off no scrub.
func scrubIsDue(id app.ID, lastLook, now time.Time) bool {
	offset := time.Duration(xxh3.HashString(string(id)) % uint64(scrubEvery))
	return !lastLook.IsZero() && now.Add(offset).Truncate(scrubEvery).After(lastLook.Add(offset))
}

// scrub reads all the links and data that a restore of one link would.
func (a *Archiver) scrub(ctx context.Context, id app.ID, newest link) error {
	chain, err := a.lineage.chainTo(ctx, id, newest)
	for ; err == nil && len(chain) > 0; chain = chain[1:] {
		err = a.readBack(ctx, a.lineage.pathOf(id, chain[0].place)+dataSuffix)
	}
	return err
}

// sweep removes what uploads that were cut short have left. A failure costs only room.
func (a *Archiver) sweep(ctx context.Context, folder string, before time.Time) {
	if err := a.lineage.Bucket.Sweep(ctx, folder, before); err != nil {
		a.Logger.Warn("unfinished uploads may stay in the archive", "error", err)
	}
}
