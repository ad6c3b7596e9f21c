package cli

import (
	"context"

	"tidewell/internal/front/client"
)

type restartVerb struct {
	App appArg `embed:""`
}

func (v *restartVerb) Run(ctx context.Context, api *client.Client) error {
	return release(ctx, api, v.App.Name, client.Change{Note: "restart"})
}
