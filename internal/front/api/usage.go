package api

import (
	"net/http"
	"time"

	"tidewell/internal/format"
	"tidewell/internal/front/client"
	"tidewell/internal/stack/usage"
)

const defaultUsageAge = 30 * 24 * time.Hour

var spans = map[string]usage.Span{"hour": usage.Hour, "day": usage.Day, "month": usage.Month}

// readWindow takes the window to begin so long ago, unless the call says when.
func readWindow(r *http.Request, ago time.Duration) (w usage.Window, err error) {
	w.Since = time.Now().Add(-ago)
	for name, at := range map[string]*time.Time{"since": &w.Since, "until": &w.Until} {
		if text := r.URL.Query().Get(name); text != "" {
			if *at, err = time.Parse(time.RFC3339, text); err != nil || at.Year() < 1970 || at.Year() > 9000 {
				return w, failure(http.StatusBadRequest, "bad %s %.40q: give a time such as 2027-01-31T12:00:00Z", name, text)
			}
		}
	}
	if !w.Until.IsZero() && !w.Until.After(w.Since) {
		return w, failure(http.StatusBadRequest, "until must come after since, which is %s", w.Since.UTC().Format(time.RFC3339))
	}
	return w, nil
}

func readStep(r *http.Request, w usage.Window) (usage.Span, error) {
	text := r.URL.Query().Get("by")
	if step, known := spans[text]; known {
		return step, nil
	} else if text != "" {
		return 0, failure(http.StatusBadRequest, "bad step %.20q: give hour, day or month", text)
	}
	switch days := time.Since(w.Since).Hours() / 24; {
	case days <= 2.01:
		return usage.Hour, nil
	case days <= 66:
		return usage.Day, nil
	}
	return usage.Month, nil
}

func (a *API) usage(w http.ResponseWriter, call stackCall) error {
	window, err := readWindow(call.Request, defaultUsageAge)
	if err != nil {
		return err
	}
	step, err := readStep(call.Request, window)
	if err != nil {
		return err
	}
	found, err := a.Stacks.Usage(call.Context(), call.id)
	if err == nil {
		err = found.Level.Require(format.Seven, "counting usage")
	}
	now := a.Stacks.Clock.Now()
	return Answer(w, client.Usage{
		Name: call.id.Name(), Total: found.Book.Total(window, now), Periods: found.Book.Periods(window, step, now),
		DiskBytes: found.DiskBytes, LastUsed: timeOfUse(found.Book.UsedUnix), Unconfirmed: found.Unconfirmed,
	}, err)
}

func needsLevelSeven(call *stackCall) error {
	call.homeLevel = format.Seven
	return nil
}

// timeOfUse is zero for none, and never ahead of this node's clock.
func timeOfUse(unix int64) time.Time {
	if unix <= 0 {
		return time.Time{}
	}
	return time.Unix(min(unix, time.Now().Unix()), 0).UTC()
}
