package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
	"tidewell/internal/stack/verb"
)

const prepareRebootCall, forgetRebootCall = "api.prepare-reboot", "api.forget-reboot"

// namedNode returns the healthiest node of that name, which may be a retired one.
func (a *API) namedNode(r *http.Request) (member.Node, error) {
	name := r.PathValue("node")
	named := a.Cluster.Members.Named(name)
	if len(named) == 0 {
		return member.Node{}, failure(http.StatusNotFound, "no node is called %q: `tidewell nodes` lists them", name)
	}
	node := slices.MinFunc(named, func(a, b member.Node) int { return cmp.Compare(a.Health, b.Health) })
	for _, other := range named {
		// One at the same address is the node's former self.
		if other.PeerAddr != node.PeerAddr && other.Health == node.Health {
			return node, failure(http.StatusConflict, "the nodes at %s and %s are both called %q: give the ID of one, %s or %s",
				node.PeerAddr, other.PeerAddr, name, node.ID, other.ID)
		}
	}
	return node, nil
}

type rebootOrder struct {
	Stop bool `cbor:"1,keyasint,omitempty"`
}

func (a *API) prepareReboot(w http.ResponseWriter, r *http.Request) error {
	node, err := a.namedNode(r)
	if err != nil {
		return err
	}
	if r.Method == http.MethodDelete {
		done, err := peer.Call[struct{}](r.Context(), a.peers, node.ID, forgetRebootCall, struct{}{})
		return Answer(w, done, err)
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		saved, err := peer.Call[int](r.Context(), a.peers, node.ID, prepareRebootCall, rebootOrder{Stop: r.URL.Query().Has("stop")})
		if err == nil {
			fmt.Fprintf(events.Stderr(), "%s: %d apps saved\n", node.Name, saved)
		}
		return client.End{}, err
	})
}

func (a *API) servePrepareReboot(ctx context.Context, _ peer.ID, order rebootOrder) (int, error) {
	return verb.PrepareReboot(ctx, a.Stacks, order.Stop)
}

func (a *API) serveForgetReboot(context.Context, peer.ID, struct{}) (struct{}, error) {
	if !a.orders.stopping.Load() { // else the reboot has come after all
		a.Stacks.ForgetReboot()
	}
	return struct{}{}, nil
}

func (a *API) drain(w http.ResponseWriter, r *http.Request) error {
	node, err := a.namedNode(r)
	if err != nil {
		return err
	}
	if r.Method == http.MethodDelete {
		return Answer(w, struct{}{}, a.Cluster.Repair.Undrain(r.Context(), node.ID))
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		err := a.Cluster.Repair.Drain(r.Context(), node.ID, func(now repair.Progress) {
			line := fmt.Sprintf("%s: %d replicas left", node.Name, now.ReplicasLeft)
			if now.Obstacles != "" && now.ReplicasLeft > 0 {
				line += ": " + now.Obstacles
			}
			fmt.Fprintln(events.Stderr(), line)
		})
		if err == nil {
			err = a.Audit.HandOn(r.Context(), node.ID)
		}
		return client.End{}, cmp.Or(err, a.checkKeepsNoFork(node))
	})
}
