package cli

import (
	"context"
	"encoding/json"
	"fmt"

	"tidewell/internal/user/client"
)

type logsVerb struct {
	App    appArg   `embed:""`
	Lines  int      `short:"n" default:"200" help:"Start this many lines from the end."`
	Follow bool     `short:"f" help:"Go on printing new lines, across sleeps, until Ctrl-C."`
	Format jsonFlag `embed:""`
}

func (v *logsVerb) Run(ctx context.Context, api *client.Client) error {
	err := api.Logs(ctx, v.App.Name, v.Lines, v.Follow, func(line client.LogLine) {
		if v.Format.JSON {
			encoded, _ := json.Marshal(line) // strings and a time always encode
			fmt.Println(string(encoded))
		} else {
			fmt.Printf("%s %-5s %s\n", line.Time.UTC().Format("2006-01-02T15:04:05.000Z"), line.Source, printable(line.Text))
		}
	})
	if v.Follow && ctx.Err() != nil {
		return nil
	}
	return err
}
