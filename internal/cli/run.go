package cli

import (
	"context"
	"errors"
	"os"
	"slices"

	"tidewell/internal/client"
)

type runVerb struct {
	App     appArg   `embed:""`
	Command []string `arg:"" passthrough:"all" help:"The program and its arguments, after --."`
}

func (v *runVerb) Run(ctx context.Context, api *client.Client) error {
	argv := withoutDashes(v.Command)
	if len(argv) == 0 {
		return errors.New("no command: write one after --, as in `tidewell run NAME -- ls /data`")
	}
	exit, err := api.Run(ctx, v.App.Name, client.Command{Argv: argv}, os.Stdin, os.Stdout, os.Stderr)
	if err == nil && exit != 0 {
		return exitStatus(exit)
	}
	return err
}

// withoutDashes drops the -- that may set another program's arguments apart.
func withoutDashes(args []string) []string {
	if slices.Index(args, "--") == 0 {
		return args[1:]
	}
	return args
}
