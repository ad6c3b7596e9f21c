package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"tidewell/internal/front/client"
)

type rollbackVerb struct {
	App     appArg `embed:""`
	Version string `arg:"" optional:"" help:"The release to go back to, such as v3 (default: the one before this)."`
	KeepEnv bool   `help:"Leave the variables as they are now."`
}

func (v *rollbackVerb) Run(ctx context.Context, api *client.Client) error {
	change := client.Change{Rollback: -1, KeepEnv: v.KeepEnv}
	if v.Version != "" {
		var err error
		if change.Rollback, err = strconv.Atoi(strings.TrimPrefix(v.Version, "v")); err != nil || change.Rollback < 1 {
			return fmt.Errorf("bad release %q: give one from `tidewell releases %s`, such as v1", v.Version, v.App.Name)
		}
	}
	return release(ctx, api, v.App.Name, change)
}
