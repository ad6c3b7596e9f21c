package cli

import (
	"context"
	"fmt"

	"tidewell/internal/front/client"
)

type moveVerb struct {
	App  appArg `embed:""`
	Node string `arg:"" help:"One of the replicas that status lists."`
}

func (v *moveVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.Move(ctx, v.App.Name, v.Node); err != nil {
		return err
	}
	fmt.Println(v.App.Name, "is at home on", v.Node)
	return nil
}
