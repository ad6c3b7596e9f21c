package cli

import (
	"context"
	"strconv"

	"tidewell/internal/user/client"
)

type nodesVerb struct {
	Query  client.NodeQuery `embed:""`
	Format jsonFlag         `embed:""`
}

func (v *nodesVerb) Run(ctx context.Context, api *client.Client) error {
	nodes, err := api.Nodes(ctx, v.Query)
	if err != nil {
		return err
	}
	return printList(v.Format, nodes, []string{"NAME", "STATE", "HTTP", "API", "PEER", "ZONE", "LEVEL"}, func(n client.Node) []string {
		if n.Slow {
			n.State += ",slow"
		}
		if n.Short {
			n.State += ",short"
		}
		return []string{n.Name, n.State, n.HTTP, n.API, n.Peer, n.Zone, strconv.Itoa(n.Level)}
	})
}
