package api

import (
	"context"
	"net/http"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

// forOwner keeps an account's new app off the nodes that can neither bill nor suspend it. One may have joined since the account was made.
func (a *API) forOwner(owner app.AccountID, pick pickNodes) pickNodes {
	if owner == "" {
		return pick
	}
	return func(ctx context.Context) ([]peer.ID, error) {
		picked, err := pick(ctx)
		if err != nil {
			return nil, err
		}
		var fit, spare []member.Node
		for _, id := range picked {
			if node, _ := a.Cluster.Members.Get(id); a.Cluster.Members.LevelOf(id) >= format.Seven {
				node.ID = id
				fit = append(fit, node)
			}
		}
		if len(fit) == len(picked) {
			return picked, nil
		}
		for _, node := range placement.ByLoad(a.Cluster.Members.Neighbours()) {
			if node.Health == member.Up && !node.Draining && a.Cluster.Members.LevelOf(node.ID) >= format.Seven {
				spare = append(spare, node)
			}
		}
		if fit = placement.Spread(fit, spare, len(picked)); len(fit) < len(picked) {
			return nil, failure(http.StatusConflict, "too few nodes can hold an account's app, since some run an earlier release: `tidewell nodes` shows each node's level")
		}
		return placement.IDs(fit), nil
	}
}
