package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"tidewell/internal/front/client"
)

type nodesVerb struct {
	Query  client.NodeQuery `embed:""`
	Format jsonFlag         `embed:""`
}

func (v *nodesVerb) Run(ctx context.Context, api *client.Client) error {
	nodes, err := api.NodesWithVitals(ctx, v.Query)
	if err != nil {
		return err
	}
	return printList(v.Format, nodes, []string{"NAME", "STATE", "HTTP", "API", "PEER", "ZONE", "LEVEL", "VERSION", "POSTGRES", "KERNEL", "FREE-DISK", "FREE-MEMORY", "KEY"}, func(n client.Node) []string {
		if n.Slow {
			n.State += ",slow"
		}
		if n.Short {
			n.State += ",short"
		}
		row := []string{n.Name, n.State, n.HTTP, n.API, n.Peer, n.Zone, strconv.Itoa(n.Level)}
		if n.Vitals == (client.Vitals{}) {
			return append(row, "-", "-", "-", "-", "-", "-")
		}
		return append(row, n.Version, n.Postgres, n.Kernel, gibibytes(n.FreeDiskBytes), gibibytes(n.FreeMemoryBytes), strings.TrimSuffix(n.Key+","+n.NextKey, ","))
	})
}

func gibibytes(bytes int64) string { return fmt.Sprintf("%.1fGiB", float64(bytes)/(1<<30)) }
