package api

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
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

// listWakes answers with those of one app, or a sample of all.
func (a *API) listWakes(w http.ResponseWriter, r *http.Request) error {
	name := r.FormValue("app")
	if name == "" {
		return Answer(w, a.recentWakes(r.Context(), a.Cluster.Members.From(a.peers.Self(), maxWakeNodes), ""), nil)
	} else if err := app.CheckName(name); err != nil {
		return badRequest(err)
	}
	r.SetPathValue("name", name)
	return a.listAppWakes(w, r)
}

func (a *API) listAppWakes(w http.ResponseWriter, r *http.Request) error {
	entry, err := a.namedApp(r)
	if err != nil {
		return err
	}
	var nodes []member.Node
	for _, id := range entry.Replicas {
		if node, ok := a.Cluster.Members.Get(id); ok {
			nodes = append(nodes, node)
		}
	}
	wakes := a.recentWakes(r.Context(), nodes, entry.ID)
	if callerOf(r).isReader() {
		for i := range wakes {
			wakes[i].Wake = wakeForReader(wakes[i].Wake)
		}
	}
	return Answer(w, wakes, nil)
}

// recentWakes returns the newest first. Without only, it takes every stack's.
func (a *API) recentWakes(ctx context.Context, nodes []member.Node, only app.ID) []NodeWake {
	ctx, cancel := context.WithTimeout(ctx, summariesTimeout)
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
	return all[:min(len(all), maxWakes)]
}
