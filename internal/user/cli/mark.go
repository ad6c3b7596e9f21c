package cli

import (
	"context"
	"fmt"

	"tidewell/internal/front/client"
)

type markVerb struct {
	App   appArg `embed:""`
	Label string `arg:"" help:"A name to rewind to, such as before-import."`
}

func (v *markVerb) Run(ctx context.Context, api *client.Client) error {
	point, err := api.Mark(ctx, v.App.Name, v.Label)
	if err == nil {
		fmt.Printf("%s is marked %q, as point %d\n", v.App.Name, point.Label, point.ID)
		history, _ := api.History(ctx, v.App.Name) // the mark stands, whatever comes of this
		warnOfLackOfRoom(history)
	}
	return err
}
