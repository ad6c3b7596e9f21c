package cli

import (
	"context"
	"fmt"
	"time"

	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
)

type forkVerb struct {
	App appArg            `embed:""`
	New string            `arg:"" help:"The copy's name."`
	At  string            `placeholder:"POINT" help:"A label, number, time or age, as for rewind (default: now)."`
	TTL procfile.Duration `name:"ttl" placeholder:"3d" help:"Destroy the copy and all its data after this long."`
}

func (v *forkVerb) Run(ctx context.Context, api *client.Client) error {
	forked, err := api.Fork(ctx, v.New, client.ForkRequest{From: v.App.Name, At: v.At, TTL: v.TTL.Duration})
	if err != nil {
		return err
	}
	fmt.Printf("%s is a fork of %s\n", v.New, describeOrigin(forked.Origin))
	if forked.ForOperator {
		fmt.Printf("It belongs to no account, since %s is suspended.\n", v.App.Name)
	}
	fmt.Printf("Its schedules, workers and outbound traffic are off, until: tidewell turn on %s schedules workers outbound\n", v.New)
	if forked.BootFailure != "" {
		return fmt.Errorf("the fork is made, but did not boot (see `tidewell logs %s`): %s", v.New, forked.BootFailure)
	}
	fmt.Printf("%s answers at %s\n", v.New, forked.URL)
	return nil
}

func describeOrigin(origin client.Origin) (text string) {
	if origin.Parent != "" {
		text = fmt.Sprintf("%s at point %d of %s", origin.Parent, origin.Point.ID, origin.Point.Time.Format(pointTime))
	}
	if !origin.Expires.IsZero() {
		text += ", and is destroyed at " + origin.Expires.Format(time.RFC3339)
	}
	return text
}
