package cli

import (
	"context"
	"os"

	"tidewell/internal/user/client"
)

type runVerb struct {
	App     appArg   `embed:""`
	Command []string `arg:"" sep:"none" help:"The program and its arguments, after --."`
}

func (v *runVerb) Run(ctx context.Context, api *client.Client) error {
	exit, err := api.Run(ctx, v.App.Name, client.Command{Argv: v.Command}, os.Stdin, os.Stdout, os.Stderr)
	if err == nil && exit != 0 {
		return exitStatus(exit)
	}
	return err
}
