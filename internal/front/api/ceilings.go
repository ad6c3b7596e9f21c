package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/front/token"
	"tidewell/internal/host"
	"tidewell/internal/user/client"
)

// maxGuests bounds the commands, backups and restores that limited tokens run beside
// one app, since each has a memory limit of its own.
const maxGuests = 4

// applyChange makes the change to base, within the ceilings of the call's token.
func (a *API) applyChange(call stackCall, change client.Change, base, current app.Release, out io.Writer) (app.Release, error) {
	var grant token.Grant
	if call.token != "" {
		var err error
		if grant, err = a.tokens().Named(call.Context(), call.token); err != nil {
			return base, err
		}
		if base.Version == 0 {
			base = grant.Ceilings.Start()
		}
	}
	asked, err := change.Apply(base)
	if err != nil {
		return asked, badRequest(err)
	} else if call.token == "" {
		return asked, nil
	}
	next, err := grant.Ceilings.Bound(asked, current)
	if err != nil {
		return next, failure(http.StatusForbidden, "%v\nThe app was not changed: ask for less, or ask the operator for more", err)
	}
	if current.Version == 0 {
		return next, refuseIfFull(a.tokens().Admit(call.Context(), grant, call.id))
	}
	if next.Limits.CPUs != asked.Limits.CPUs {
		fmt.Fprintf(out, "The app's CPU limit is now %v, which is the token's ceiling.\n", next.Limits.CPUs)
	}
	return next, nil
}

// checkFiles keeps a limited token from storing in a release what its volumes have no room for.
func (a *API) checkFiles(call stackCall, dir string, next app.Release) error {
	if call.token == "" {
		return nil
	}
	grant, err := a.tokens().Named(call.Context(), call.token)
	if err != nil {
		return err
	}
	if size, limit := host.FolderBytes(dir), max(grant.Ceilings.DiskBytes, next.Limits.DiskBytes); size > limit {
		return failure(http.StatusForbidden, "the app's files take %d MiB, over the token's ceiling of %d for --disk: leave some out with .tidewellignore", size>>20, limit>>20)
	}
	return nil
}

// checkRoom spares a token that has no room the making of a stack.
func (a *API) checkRoom(ctx context.Context) error {
	if grant, limited := grantOf(ctx); limited {
		return refuseIfFull(a.tokens().CheckRoom(ctx, grant))
	}
	return nil
}

func refuseIfFull(err error) error {
	if errors.Is(err, token.ErrTooManyApps) {
		return failure(http.StatusForbidden, "%v", err)
	}
	return err
}

// guestCounts says how many guests limited tokens have beside each app on this node.
type guestCounts struct {
	mu    sync.Mutex
	byApp map[app.ID]int
}

func (g *guestCounts) enter(call stackCall) (leave func(), _ error) {
	if call.token == "" {
		return func() {}, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byApp[call.id] >= maxGuests {
		return nil, failure(http.StatusTooManyRequests, "%d commands, backups or restores are running beside the app, which is the most for this token: wait for one to end", maxGuests)
	}
	g.byApp[call.id]++
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.byApp[call.id]--; g.byApp[call.id] == 0 {
			delete(g.byApp, call.id)
		}
	}), nil
}
