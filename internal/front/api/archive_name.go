package api

import (
	"context"
	"net/http"
	"slices"

	"tidewell/internal/front/client"
	"tidewell/internal/stack/archive"
)

// freeNameFor leaves a lost app its name if nothing can take its place, so that it can still be destroyed.
func (a *API) freeNameFor(ctx context.Context, asked client.Unarchive) error {
	if here, err := a.holderOf(ctx, asked.ID.Name()); err != nil {
		return err
	} else if here.ID == "" {
		return a.checkGone(ctx, asked)
	} else if here.ID == asked.ID {
		lineage, err := a.openLineage(ctx, asked.ArchiveSource)
		if err != nil {
			return err
		} else if stored, err := lineage.Stored(ctx); err != nil {
			return err
		} else if !slices.Contains(stored, asked.ID) {
			return failure(http.StatusNotFound, "the archive holds no point of %s", asked.ID)
		}
	}
	return a.Cluster.Repair.FreeNameIfLost(ctx, asked.ID)
}

// checkGone keeps an archived copy from taking the place of an app that has only lost its name, with a shard of the directory.
func (a *API) checkGone(ctx context.Context, asked client.Unarchive) error {
	held, silent, err := a.Cluster.Repair.Remains(ctx, asked.ID)
	if held {
		return failure(http.StatusConflict, "it is still here without its name, and may be newer than the archive's copy: run `tidewell recover --all` first")
	} else if err != nil || len(silent) == 0 {
		return err
	}
	lineage, err := a.openLineage(ctx, asked.ArchiveSource)
	if err != nil {
		return err
	} else if own, err := archive.OwnLineage(ctx, a.Cluster.Directory); err != nil || own != lineage.Name {
		return err
	}
	switch roster, err := lineage.Roster(ctx); {
	case isRosterLost(err): // it must keep no app out
		return nil
	case err != nil || !roster.Apps[asked.ID] && !roster.Lost[asked.ID]:
		return err
	}
	return failure(http.StatusConflict, "a node that does not answer may still hold it: start or remove those that `tidewell nodes` lists as down, and run `tidewell recover --all` first")
}
