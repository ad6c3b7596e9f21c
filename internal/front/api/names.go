package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
)

// findNameless returns the stacks that `recover NAME` gives their names back, or all if name is empty.
func (a *API) findNameless(ctx context.Context, name string, stranded []repair.Stranded) ([]app.ID, error) {
	ids, err := a.Cluster.Repair.FindNameless(ctx, stranded)
	return slices.DeleteFunc(ids, func(id app.ID) bool {
		return name != "" && name != id.Name() && name != fmt.Sprint("directory/", directory.ShardOfName(id.Name()))
	}), err
}

// restoreNames ends a recovery: it gives back the names that a shard has lost.
func (a *API) restoreNames(ctx context.Context, only string, stranded []repair.Stranded, out io.Writer) error {
	ids, err := a.findNameless(ctx, only, stranded)
	if err != nil {
		return fmt.Errorf("look for apps that have lost their names: %w", err)
	}
	failed := 0
	for _, id := range ids {
		if err := a.Cluster.Repair.RestoreName(ctx, id); err != nil {
			fmt.Fprintf(out, "%s: %v\n", id.Name(), err)
			failed++
		} else if id.Account() != "" {
			fmt.Fprintf(out, "%s: has its name again, in the account %s\n", id.Name(), id.Account().Name())
		} else {
			fmt.Fprintf(out, "%s: has its name again; make its limited tokens anew\n", id.Name())
		}
	}
	if failed > 0 {
		return failure(http.StatusConflict, "%d of %d apps did not get their names back", failed, len(ids))
	}
	return nil
}
