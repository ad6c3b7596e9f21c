package cli

import (
	"context"
	"fmt"

	"tidewell/internal/front/client"
)

type destroyVerb struct {
	App     appArg      `embed:""`
	Consent consentFlag `embed:""`
	Lost    bool        `help:"For an app that has lost most of its replicas. Those that return are deleted then."`
}

func (v *destroyVerb) Run(ctx context.Context, api *client.Client) error {
	name := v.App.Name
	if err := v.Consent.confirm(ctx, name, "This deletes "+name+" with its database, /data and variables, for good."); err != nil {
		return err
	}
	destroy := api.Destroy
	if v.Lost {
		destroy = api.Abandon
	}
	if err := destroy(ctx, name); err != nil {
		return err
	}
	fmt.Println(name, "is destroyed")
	return nil
}
