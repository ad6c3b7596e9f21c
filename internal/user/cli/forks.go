package cli

import (
	"context"
	"fmt"
	"time"

	"tidewell/internal/front/client"
)

type forksVerb struct {
	List forksListVerb `cmd:"" default:"withargs" help:"Show the copies."`
	Open forksOpenVerb `cmd:"" help:"Turn a copy into a new app, to query it or back it up."`
	Drop forksDropVerb `cmd:"" help:"Delete a copy, which ends the warnings about it."`
}

type forksListVerb struct {
	Tails  bool     `help:"Also show the ends of logs that were overwritten, as after any crash."`
	Format jsonFlag `embed:""`
}

func (v *forksListVerb) Run(ctx context.Context, api *client.Client) error {
	forks, err := api.Forks(ctx, v.Tails)
	if err != nil {
		return err
	}
	return printList(v.Format, forks, []string{"ID", "NAME", "KIND", "NODE", "FOUND"}, func(f client.Fork) []string {
		return []string{f.ID, f.Name, f.Kind, f.Node, f.Found.Format(time.DateTime)}
	})
}

type forksOpenVerb struct {
	ID      string      `arg:"" help:"The copy's ID."`
	Name    string      `arg:"" help:"A name for the new app."`
	Consent consentFlag `embed:""`
}

func (v *forksOpenVerb) Run(ctx context.Context, api *client.Client) error {
	const warning = "The new app has the old one's code and variables. It answers requests, and its workers and schedules run."
	if err := v.Consent.confirm(ctx, v.Name, warning); err != nil {
		return err
	}
	if err := api.OpenFork(ctx, v.ID, v.Name); err != nil {
		return err
	}
	fmt.Printf("the copy is now the app %s\n", v.Name)
	return nil
}

type forksDropVerb struct {
	ID      string      `arg:"" help:"The copy's ID."`
	Consent consentFlag `embed:""`
}

func (v *forksDropVerb) Run(ctx context.Context, api *client.Client) error {
	if err := v.Consent.confirm(ctx, v.ID, "This deletes writes that no replica has, and cannot be undone."); err != nil {
		return err
	}
	if err := api.DropFork(ctx, v.ID); err != nil {
		return err
	}
	fmt.Printf("the copy %s is deleted\n", v.ID)
	return nil
}
