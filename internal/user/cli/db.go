package cli

import (
	"context"
	"fmt"
	"os"

	"tidewell/internal/front/client"
)

type dbVerb struct {
	Upgrade dbUpgradeVerb `cmd:"" help:"Move an app's database to a later major version of PostgreSQL. The app stops while it is copied."`
}

type dbUpgradeVerb struct {
	App           appArg `embed:""`
	To            int    `required:"" placeholder:"N" help:"The major version, such as 17. 'tidewell nodes' shows those that are installed."`
	AcceptChanges bool   `help:"Go on although something would be skipped or changed, as in a restore."`
}

func (v *dbUpgradeVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.UpgradeDatabase(ctx, v.App.Name, v.To, v.AcceptChanges, os.Stderr); err != nil {
		return err
	}
	fmt.Printf("%s has PostgreSQL %d\n", v.App.Name, v.To)
	return nil
}
