package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/docker/go-units"

	"tidewell/internal/user/client"
)

type usageVerb struct {
	Name   string        `arg:"" optional:"" help:"One app's name (default: all apps)."`
	Paging client.Paging `embed:""`
	Format jsonFlag      `embed:""`
}

func (v *usageVerb) Run(ctx context.Context, api *client.Client) (err error) {
	usages := make([]client.Usage, 1)
	if v.Name == "" {
		usages, err = api.Usages(ctx, v.Paging)
	} else if usages[0], err = api.Usage(ctx, v.Name); err == nil && v.Format.JSON {
		return printJSON(usages[0])
	}
	if err != nil {
		return err
	}
	return printList(v.Format, usages, []string{"NAME", "AWAKE", "CPU", "REQUESTS", "SENT", "STORED"}, func(u client.Usage) []string {
		if u.Error != "" {
			return []string{u.Name, u.Error}
		}
		return append([]string{
			u.Name, u.Awake.Round(time.Second).String(), u.CPU.Round(time.Millisecond).String(), fmt.Sprint(u.Requests), size(u.SentBytes), size(u.StoredBytes),
		}, warnings(client.App{HomeSilent: u.HomeSilent})...)
	})
}

func size(bytes int64) string { return units.BytesSize(float64(bytes)) }
