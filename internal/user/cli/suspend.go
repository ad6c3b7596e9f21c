package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewell/internal/front/client"
)

type suspendVerb struct {
	Name    string `arg:"" optional:"" help:"The app's name."`
	Account string `placeholder:"NAME" help:"An account with all its apps, in place of one app."`
}

type resumeVerb suspendVerb

func (v *suspendVerb) Run(ctx context.Context, api *client.Client) error {
	return v.set(ctx, api, true)
}

func (v *resumeVerb) Run(ctx context.Context, api *client.Client) error {
	return (*suspendVerb)(v).set(ctx, api, false)
}

func (v *suspendVerb) set(ctx context.Context, api *client.Client, suspended bool) error {
	if (v.Name == "") == (v.Account == "") {
		return errors.New("give either an app's name or --account NAME")
	} else if v.Name != "" {
		now, err := api.SetSuspended(ctx, v.Name, suspended)
		if err == nil && !suspended && now.WithAccount {
			return fmt.Errorf("%s stays suspended with its account: see `tidewell resume --account`", v.Name)
		} else if err == nil {
			fmt.Println(v.Name, "is", cmp.Or(now.String(), "resumed"))
		}
		return err
	}
	now, err := api.SetAccountSuspended(ctx, v.Account, suspended)
	if err == nil {
		fmt.Printf("the account %s is %s\n", now.Name, describeStanding(now))
	}
	return err
}

func describeStanding(a client.Account) string {
	if a.Suspended {
		return "suspended"
	}
	return "active"
}
