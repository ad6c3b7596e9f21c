package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"tidewell/internal/user/client"
)

type logsVerb struct {
	App    appArg   `embed:""`
	Lines  int      `short:"n" default:"200" help:"Start this many lines from the end."`
	Follow bool     `short:"f" help:"Go on printing new lines, across sleeps, until Ctrl-C."`
	Format jsonFlag `embed:""`
}

func (v *logsVerb) Run(ctx context.Context, api *client.Client) error {
	printing, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err := api.Logs(printing, v.App.Name, v.Lines, v.Follow, func(line client.LogLine) {
		if err := v.print(line); err != nil {
			fail(err)
		}
	})
	if v.Follow && ctx.Err() != nil {
		return nil
	}
	return cmp.Or(context.Cause(printing), err)
}

func (v *logsVerb) print(line client.LogLine) error {
	if v.Format.JSON {
		return json.NewEncoder(os.Stdout).Encode(line)
	}
	_, err := fmt.Printf("%s %-5s %s\n", line.Time.UTC().Format("2006-01-02T15:04:05.000Z"), line.Source, printable(line.Text))
	return err
}
