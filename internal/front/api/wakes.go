package api

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack"
)

const (
	wakesCall = "api.wakes"
	// A large cluster's wakes are sampled from this many nodes, starting with the one asked.
	maxWakeNodes = 16
	maxWakes     = 500
)

// NodeWake is a wake and where it happened.
type NodeWake struct {
	stack.Wake
	Name string `json:"name"`
	Node string `json:"node"`
}

// serveWakes answers in JSON, because CBOR would round its times to seconds.
func (a *API) serveWakes(context.Context, peer.ID, struct{}) ([]byte, error) {
	return json.Marshal(a.Stacks.RecentWakes())
}

// listWakes answers with recent wakes, newest first: those of one app, or a sample of all.
func (a *API) listWakes(w http.ResponseWriter, r *http.Request) error {
	nodes := a.Cluster.Members.From(a.peers.Self(), maxWakeNodes)
	var only app.ID
	if name := r.FormValue("app"); name != "" {
		if err := app.CheckName(name); err != nil {
			return badRequest(err)
		}
		entry, err := a.Router.Refresh(r.Context(), name)
		if err != nil {
			return err
		}
		only, nodes = entry.ID, nil
		for _, id := range entry.Replicas {
			if node, ok := a.Cluster.Members.Get(id); ok {
				nodes = append(nodes, node)
			}
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), summariesTimeout)
	defer cancel()
	var mu sync.Mutex // guards all
	all := []NodeWake{}
	var calls sync.WaitGroup
	for _, node := range nodes {
		if node.Health != member.Up {
			continue
		}
		calls.Go(func() {
			var wakes []stack.Wake
			encoded, err := peer.Call[[]byte](ctx, a.peers, node.ID, wakesCall, struct{}{})
			if err != nil || json.Unmarshal(encoded, &wakes) != nil {
				return // a sample does without one node
			}
			mu.Lock()
			defer mu.Unlock()
			for _, wake := range wakes {
				if only == "" || wake.ID == only {
					all = append(all, NodeWake{wake, wake.ID.Name(), node.Name})
				}
			}
		})
	}
	calls.Wait()
	slices.SortFunc(all, func(x, y NodeWake) int { return y.Began.Compare(x.Began) })
	return Answer(w, all[:min(len(all), maxWakes)], nil)
}
