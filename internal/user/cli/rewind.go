package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewell/internal/front/client"
)

type rewindVerb struct {
	App       appArg      `embed:""`
	To        string      `required:"" placeholder:"POINT" help:"A label or number from 'tidewell history', a time in UTC such as '2030-01-31 12:00', or an age such as 10m."`
	KeepEnv   bool        `help:"Keep the current variables."`
	LoadCache bool        `help:"Fill the emptied cache with the jobs and keys of the point. Only the way back from a rewind has those."`
	Consent   consentFlag `embed:""`
}

func (v *rewindVerb) Run(ctx context.Context, api *client.Client) error {
	name := v.App.Name
	preview, err := api.PreviewRewind(ctx, name, v.To)
	if err != nil {
		return err
	} else if v.LoadCache && !preview.PointHasCache { // a home of an earlier release would ignore it
		return fmt.Errorf("point %d has no cache to load: only the way back from a rewind has one, if that was durable", preview.Point.ID)
	}
	warning := printable(v.describe(preview))
	if v.Consent.Yes {
		fmt.Fprintln(os.Stderr, warning)
	}
	if err := v.Consent.confirm(ctx, name, warning); err != nil {
		return err
	}
	end, err := api.Rewind(ctx, name, client.Rewind{To: preview.Point.ID, MadeAt: preview.Point.Time, KeepEnv: v.KeepEnv, LoadCache: v.LoadCache}, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Printf("%s is back at point %d, as v%d\n", name, preview.Point.ID, end.Version)
	if end.Undo != 0 {
		undo := fmt.Sprintf("tidewell rewind %s --to %d", name, end.Undo)
		if preview.UndoHasCache {
			fmt.Fprintf(os.Stderr, "Point %d keeps the cache's jobs and keys. Add --load-cache to an undo to get them back.\n", end.Undo)
		}
		fmt.Println("To undo that:", undo)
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
		text += "It empties the cache, and keeps a copy for an undo with --load-cache."
	} else {
		text += "It empties the cache for good."
	}
	if v.LoadCache {
		text += " The jobs and keys of that point are loaded, with the values that they had then."
	} else if preview.PointHasCache {
		text += " That point has a cache, whose jobs and keys come back only if you add --load-cache."
	}
	if preview.Uncounted != "" {
		return text + " Its queued jobs could not be counted: " + preview.Uncounted
	}
	return text + fmt.Sprintf(" Queued jobs of %s that this drops: %d.", cmp.Or(preview.Counted, "BullMQ and Sidekiq"), preview.QueuedJobs)
}
