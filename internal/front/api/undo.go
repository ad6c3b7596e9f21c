package api

import (
	"context"
	"errors"
	"net/http"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/route"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

const undoCreateCall = "api.undo-create"

// undoCreate takes back the name and the log after a first deploy has failed.
func (a *API) undoCreate(ctx context.Context, id app.ID) {
	ctx, cancel := outlastingClient(ctx)
	defer cancel()
	destroyed, err := verb.DestroyIfNeverDeployed(ctx, a.Stacks, id, func(last stack.Usage) error {
		if len(last.Book.Rows) > 0 {
			if err := a.closeBook(ctx, id, last); err != nil { // the name must be free for the next try, and a role that deploys cannot destroy
				a.logUnbilled(id, last.Book, err)
			}
		}
		return nil
	})
	if destroyed {
		failpoint.Hit("deploy.undone")
		err = a.freeNames(ctx, id)
	}
	if err != nil {
		a.Logger.Warn("app was not removed after its first deploy failed", "stack", id, "error", err)
	}
}

// undoCreateAtHome is for a first deploy that its client has left, perhaps before the home began it.
// If the home did begin, it undoes the deploy itself, and this does nothing.
func (a *API) undoCreateAtHome(call stackCall) {
	ctx, cancel := outlastingClient(call.Context())
	defer cancel()
	call.Request = call.WithContext(ctx)
	home, err := a.findHome(&call)
	if err == nil {
		_, err = peer.Call[struct{}](ctx, a.peers, home, undoCreateCall, call.id)
	}
	if err != nil && !errors.Is(err, route.ErrNoApp) {
		a.Logger.Warn("app may be left of a first deploy that was given up", "stack", call.id, "error", err)
	}
}

func (a *API) serveUndoCreate(ctx context.Context, _ peer.ID, id app.ID) (struct{}, error) {
	a.undoCreate(ctx, id)
	return struct{}{}, nil
}

// freeNameOfDeleted finishes for a node that has deleted a stack and then died. Nothing says whether that had an owner, so its tenure ends.
func (a *API) freeNameOfDeleted(ctx context.Context, entry directory.App) error {
	wait.For(ctx, summariesTimeout) // that node may still be at it
	if now, err := a.Cluster.Directory.Lookup(ctx, entry.ID.Name()); errors.Is(err, directory.ErrNotFound) {
		return nil
	} else if now.ID != entry.ID {
		return err
	} else if err := a.Cluster.Directory.EndTenure(ctx, entry); err != nil {
		return err
	}
	return a.freeNames(ctx, entry.ID)
}

// explainRemoval words the error of a deploy whose app went away before it could begin.
func explainRemoval(err error) error {
	if errors.Is(err, route.ErrNoApp) || errors.Is(err, group.ErrGone) {
		return failure(http.StatusConflict, "an app of this name may just have been removed, as after a failed first deploy; nothing was deployed, so try again (%v)", err)
	}
	return err
}
