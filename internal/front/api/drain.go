package api

import (
	"context"
	"fmt"
	"net/http"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/user/client"
)

const prepareRebootCall = "api.prepare-reboot"

func (a *API) namedNode(r *http.Request) (member.Node, error) {
	node, ok := a.Cluster.Members.ByName(r.PathValue("node"))
	if !ok {
		return node, failure(http.StatusNotFound, "no node is called %q: `tidewell nodes` lists them", r.PathValue("node"))
	}
	return node, nil
}

func (a *API) prepareReboot(w http.ResponseWriter, r *http.Request) error {
	node, err := a.namedNode(r)
	if err != nil {
		return err
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		stopped, err := peer.Call[int](r.Context(), a.peers, node.ID, prepareRebootCall, struct{}{})
		if err == nil {
			fmt.Fprintf(events.Stderr(), "%s: %d apps stopped\n", node.Name, stopped)
		}
		return client.End{}, err
	})
}

func (a *API) servePrepareReboot(ctx context.Context, _ peer.ID, _ struct{}) (int, error) {
	return a.Stacks.PrepareReboot(ctx)
}

func (a *API) drain(w http.ResponseWriter, r *http.Request) error {
	node, err := a.namedNode(r)
	if err != nil {
		return err
	}
	if r.Method == http.MethodDelete {
		return Answer(w, struct{}{}, a.Cluster.Repair.Undrain(r.Context(), node.ID))
	}
	for _, other := range a.Cluster.Members.All() {
		// One at the same address is the node's former self.
		if other.Name == node.Name && other.PeerAddr != node.PeerAddr && other.Health == member.Up {
			return failure(http.StatusConflict, "the nodes at %s and %s are both called %q: restart one with another --name", node.PeerAddr, other.PeerAddr, node.Name)
		}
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
