package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewell/internal/user/client"
)

type rewindVerb struct {
	App     appArg      `embed:""`
	To      string      `required:"" placeholder:"POINT" help:"A label or number from 'tidewell history', a time in UTC such as '2030-01-31 12:00', or an age such as 10m."`
	KeepEnv bool        `help:"Keep the current variables."`
	Consent consentFlag `embed:""`
}

func (v *rewindVerb) Run(ctx context.Context, api *client.Client) error {
	name := v.App.Name
	preview, err := api.PreviewRewind(ctx, name, v.To)
	if err != nil {
		return err
	}
	warning := printable(v.describe(preview))
	if v.Consent.Yes {
		fmt.Fprintln(os.Stderr, warning)
	}
	if err := v.Consent.confirm(ctx, name, warning); err != nil {
		return err
	}
	end, err := api.Rewind(ctx, name, client.Rewind{To: preview.Point.ID, MadeAt: preview.Point.Time, KeepEnv: v.KeepEnv}, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Printf("%s is back at point %d, as v%d\n", name, preview.Point.ID, end.Version)
	if end.Undo != 0 {
		fmt.Printf("To undo that: tidewell rewind %s --to %d\n", name, end.Undo)
	}
	if end.BootFailure != "" {
		return fmt.Errorf("the app is rewound, but did not boot: %s", end.BootFailure)
	}
	return nil
}

func (v *rewindVerb) describe(preview client.RewindPreview) string {
	p := preview.Point
	text := fmt.Sprintf("This takes the database, /data and code of %s back to point %d (%s) of %s, %v ago, with v%d.\n",
		v.App.Name, p.ID, cmp.Or(p.Label, string(p.Cause)), p.Time.Format(pointTime), time.Since(p.Time).Round(time.Second), p.Version)
	if len(preview.Variables) > 0 && !v.KeepEnv {
		text += fmt.Sprintf("These variables go back too, unless you add --keep-env: %s.\n", strings.Join(preview.Variables, ", "))
	}
	if preview.UndoHasCache {
		text += "It takes the present cache away, until you undo it."
	} else {
		text += "It empties the cache for good."
	}
	if preview.PointHasCache {
		text += " The cache of that point comes back, with its jobs."
	}
	if preview.Uncounted != "" {
		return text + " Its queued jobs could not be counted: " + preview.Uncounted
	}
	return text + fmt.Sprintf(" Queued jobs of BullMQ and Sidekiq that this drops: %d.", preview.QueuedJobs)
}
