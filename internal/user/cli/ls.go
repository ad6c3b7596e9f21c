package cli

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"tidewell/internal/user/client"
)

type lsVerb struct {
	Query  client.AppQuery `embed:""`
	Format jsonFlag        `embed:""`
}

func (v *lsVerb) Run(ctx context.Context, api *client.Client) error {
	apps, err := api.Apps(ctx, v.Query)
	if err != nil {
		return err
	}
	return printList(v.Format, apps, []string{"NAME", "STATE", "RELEASE", "OWNER", "REPLICAS"}, func(a client.App) []string {
		return []string{a.Name, string(a.State), "v" + strconv.Itoa(a.Version), a.Owner, strings.Join(a.Replicas, ","), cmp.Or(a.Error, strings.Join(a.Full, "; "))}
	})
}
