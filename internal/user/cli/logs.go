package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewell/internal/front/client"
)

const (
	logTime      = "2006-01-02T15:04:05.000Z"
	defaultLines = 200
)

type logsVerb struct {
	App      appArg        `embed:""`
	Lines    *int          `short:"n" placeholder:"N" help:"Start this many lines from the end. Default: 200, or with --since all."`
	Follow   bool          `short:"f" help:"Go on printing new lines, across sleeps, until Ctrl-C."`
	Since    moment        `placeholder:"TIME" help:"Start at this time, or this long ago, such as 10m."`
	Requests bool          `help:"Show the requests to the app, in place of its output."`
	Status   []string      `placeholder:"5xx" help:"Only requests with these codes or classes of status."`
	Slow     time.Duration `placeholder:"1s" help:"Only requests that took at least this long."`
	Format   tableFlags    `embed:""`
}

func (v *logsVerb) Validate() error {
	if !v.Requests && (v.Status != nil || v.Slow != 0 || v.Format.CSV) {
		return errors.New("--status, --slow and --csv need --requests")
	}
	return nil
}

func (v *logsVerb) Run(ctx context.Context, api *client.Client) error {
	printing, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	check := func(err error) {
		if err != nil {
			fail(err)
		}
	}
	lines := defaultLines
	if v.Lines != nil {
		lines = *v.Lines
	} else if !v.Since.IsZero() {
		lines = client.MaxLogLines
	}
	var err error
	if v.Requests {
		err = v.showRequests(printing, api, lines, check)
	} else {
		err = api.Logs(printing, v.App.Name, lines, v.Follow, func(line client.LogLine) { check(v.print(line)) })
	}
	if v.Follow && ctx.Err() != nil {
		return nil
	}
	return cmp.Or(context.Cause(printing), err)
}

func (v *logsVerb) print(line client.LogLine) error {
	if line.Time.Before(v.Since.Time) {
		return nil
	} else if v.Format.JSON {
		return json.NewEncoder(os.Stdout).Encode(line)
	}
	_, err := fmt.Printf("%s %-5s %s\n", line.Time.UTC().Format(logTime), line.Source, printable(line.Text))
	return err
}
