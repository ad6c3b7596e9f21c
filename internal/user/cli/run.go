package cli

import (
	"cmp"
	"context"
	"os"

	"tidewell/internal/front/client"
)

type runVerb struct {
	App      appArg   `embed:""`
	Command  []string `arg:"" sep:"none" help:"The program and its arguments, after --."`
	Terminal *bool    `short:"t" negatable:"" help:"Give it a terminal, as is done if all three streams are yours. Put this before the app's name."`
}

func (v *runVerb) Run(ctx context.Context, api *client.Client) error {
	command := client.Command{Argv: v.Command}
	if *cmp.Or(v.Terminal, new(isInteractive())) {
		terminal, giveBack, err := lendTerminal(ctx)
		if err != nil {
			return err
		}
		defer giveBack()
		command.Terminal = terminal
	}
	exit, err := api.Run(ctx, v.App.Name, command, os.Stdin, os.Stdout, os.Stderr)
	if err == nil && exit != 0 {
		return exitStatus(exit)
	}
	return err
}
