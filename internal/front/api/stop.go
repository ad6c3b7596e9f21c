package api

import (
	"context"
	"net/http"
	"time"

	"tidewell/internal/wait"
)

// The calls that stop an app's current version. One that is cut off after that costs the app a boot.
const (
	deployPattern  = "POST /v1/apps/{name}/releases"
	restorePattern = "POST /v1/apps/{name}/restore"
	rewindPattern  = "POST /v1/apps/{name}/rewind"
)

// changeGrace is what a home that stops gives them too.
const changeGrace = 30 * time.Second

// outlastingStop has FinishChanges wait for the call, if it is one of those.
func (a *API) outlastingStop(pattern string, handler Handler) Handler {
	if pattern != deployPattern && pattern != restorePattern && pattern != rewindPattern {
		return handler
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		if !a.changing.TryRLock() {
			return failure(http.StatusServiceUnavailable, "this node is stopping, and has changed nothing: call another")
		}
		defer a.changing.RUnlock()
		return handler(w, r)
	}
}

// FinishChanges refuses deploys and restores from now on, and waits for those that have entered through this node.
func (a *API) FinishChanges(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, changeGrace)
	defer cancel()
	finished := make(chan struct{})
	go func() {
		a.changing.Lock() // for good
		close(finished)
	}()
	_ = wait.On(ctx, finished)
}
