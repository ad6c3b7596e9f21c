package cli

import (
	"context"
	"fmt"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

type turnVerb struct {
	Way        string         `arg:"" name:"on|off" enum:"on,off" help:"Which way."`
	App        appArg         `embed:""`
	Activities []app.Activity `arg:"" name:"what" help:"Any of schedules, workers and outbound."`
}

func (v *turnVerb) Run(ctx context.Context, api *client.Client) error {
	change := client.Change{Note: fmt.Sprint("turn ", v.Way, " ", listActivities(v.Activities)), Turn: map[app.Activity]bool{}}
	for _, activity := range v.Activities {
		change.Turn[activity] = v.Way == "on"
	}
	return release(ctx, api, v.App.Name, change)
}

func listActivities(activities []app.Activity) string {
	return strings.Trim(fmt.Sprint(activities), "[]")
}
