package api

import (
	"context"
	"fmt"
	"net/http"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
)

// destroy deletes the data before it frees the name, so that a failure leaves an
// app that the user can still see and destroy again.
func (a *API) destroy(w http.ResponseWriter, call stackCall) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(call.Context()), wakeTimeout)
	defer cancel()
	if err := a.Stacks.Destroy(ctx, call.id); err != nil {
		return err
	}
	if err := a.freeNames(ctx, call.id); err != nil {
		return failure(http.StatusServiceUnavailable, "the app's data is deleted, but not its name: %v; finish with `tidewell destroy --lost %s`", err, call.id.Name())
	}
	return Answer(w, struct{}{}, nil)
}

func (a *API) abandon(w http.ResponseWriter, r *http.Request) error {
	home, err := a.Router.Refresh(r.Context(), r.PathValue("name"))
	if err != nil {
		return err
	}
	holders := 0
	for _, node := range home.Replicas {
		holders += len(a.summaries(r.Context(), []directory.App{{ID: home.ID, Replicas: []peer.ID{node}}}))
	}
	if holders > len(home.Replicas)/2 {
		return failure(http.StatusConflict, "%s is not lost: destroy it without --lost", home.ID.Name())
	}
	return Answer(w, struct{}{}, a.freeNames(r.Context(), home.ID))
}

// freeNames releases a stack's domains and its name.
func (a *API) freeNames(ctx context.Context, id app.ID) error {
	hosts, err := a.domainsOf(ctx, id)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if err := a.releaseDomain(ctx, id, host); err != nil {
			return err
		}
	}
	if err := a.Cluster.Directory.Release(ctx, id); err != nil {
		return fmt.Errorf("free the name: %w", err)
	}
	return nil
}
