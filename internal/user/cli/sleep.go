package cli

import (
	"context"
	"fmt"

	"tidewell/internal/front/client"
)

type sleepVerb struct {
	App appArg `embed:""`
}

func (v *sleepVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.Sleep(ctx, v.App.Name); err != nil {
		return err
	}
	fmt.Println(v.App.Name, "is asleep")
	return nil
}
