package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/docker/go-units"

	"tidewell/internal/front/client"
)

// pointTime is exact, so that a listed time names its own point.
const pointTime = "2006-01-02T15:04:05.000Z07:00"

type historyVerb struct {
	App    appArg   `embed:""`
	Format jsonFlag `embed:""`
}

func (v *historyVerb) Run(ctx context.Context, api *client.Client) error {
	history, err := api.History(ctx, v.App.Name)
	if err != nil {
		return err
	}
	err = printList(v.Format, history.Points, []string{"POINT", "TIME", "RELEASE", "CAUSE", "LABEL"}, func(p client.Point) []string {
		return []string{fmt.Sprint(p.ID), p.Time.Format(pointTime), fmt.Sprint("v", p.Version), string(p.Cause), p.Label}
	})
	switch {
	case v.Format.JSON:
	case history.KeptFor == 0:
		fmt.Fprintln(os.Stderr, "History is off: deploy with --history 7d to keep it.")
	default:
		fmt.Fprintf(os.Stderr, "Points are kept for %s, and take %s of their %s.\n",
			units.HumanDuration(history.KeptFor), units.BytesSize(float64(history.UsedBytes)), units.BytesSize(float64(history.RoomBytes)))
		warnOfLackOfRoom(history)
		if !history.Squeezed.IsZero() {
			fmt.Fprintf(os.Stderr, "Points last went early, for lack of room, at %s.\n", history.Squeezed.Format(pointTime))
		}
		if history.LostLabel != "" {
			fmt.Fprintf(os.Stderr, "The latest mark that went early was %q.\n", history.LostLabel)
		}
	}
	return err
}

func warnOfLackOfRoom(history client.History) {
	fmt.Fprint(os.Stderr, history.Crowding)
	if history.ShortOfDisk {
		fmt.Fprintln(os.Stderr, "A node of the app is short of disk, so automatic points may go early. Marks stay, and writes may be refused.")
	}
}
