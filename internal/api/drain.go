package api

import (
	"fmt"
	"net/http"

	"tidewell/internal/client"
)

func (a *API) drain(w http.ResponseWriter, r *http.Request) error {
	node, ok := a.Cluster.Members.ByName(r.PathValue("node"))
	if !ok {
		return failure(http.StatusNotFound, "no node is called %q: `tidewell nodes` lists them", r.PathValue("node"))
	}
	if r.Method == http.MethodDelete {
		return Answer(w, struct{}{}, a.Cluster.Repair.Undrain(r.Context(), node.ID))
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		shown := -1
		return client.End{}, a.Cluster.Repair.Drain(r.Context(), node.ID, func(left int) {
			if left != shown {
				fmt.Fprintf(events.Stderr(), "%s: %d replicas left\n", node.Name, left)
			}
			shown = left
		})
	})
}
