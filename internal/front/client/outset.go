package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"tidewell/internal/app"
)

// OutsetHeader comes with an app's releases, and has an Outset as text.
const OutsetHeader = "Tidewell-Outset"

// Outset is how an app's home saw the app as a change began. It orders changes however long their calls are under way.
type Outset struct {
	Version int
	// UnixMS is the home's clock.
	UnixMS int64
	// Late is how long before that the change began, if the home was slow to answer.
	Late time.Duration
}

func (o Outset) String() string {
	return fmt.Sprintf("%d,%d,%d", o.Version, o.UnixMS, o.Late.Milliseconds())
}

// ParseOutset reads what String gives. The empty text is the zero Outset.
func ParseOutset(text string) (o Outset, _ error) {
	var lateMS int64
	_, _ = fmt.Sscanf(text, "%d,%d,%d", &o.Version, &o.UnixMS, &lateMS) // the comparison tells
	if o.Late = time.Duration(lateMS) * time.Millisecond; text != "" && (o.String() != text || min(int64(o.Version), o.UnixMS, lateMS) < 0) {
		return Outset{}, fmt.Errorf("outset is %.40q: give the header %s that came with the app's releases", text, OutsetHeader)
	}
	return o, nil
}

// Begin returns an empty Change that is ordered from now on: see Change.Began.
func (c *Client) Begin(ctx context.Context, name string) (change Change, err error) {
	const prompt, tries = time.Second, 3
	change.Began = time.Now()
	for range tries { // an answer that was held up has an old time
		asked := time.Now()
		resp, err := c.send(ctx, http.MethodGet, appPath(name, "/releases"), nil)
		if refusal, _ := errors.AsType[*Error](err); refusal != nil && refusal.Status < http.StatusInternalServerError {
			return change, nil // the app is new, or the change meets the same refusal
		} else if _, err := decode[[]app.Release](resp, err); err != nil {
			return change, err
		}
		if change.Outset, err = ParseOutset(resp.Header.Get(OutsetHeader)); err != nil || change.Outset.UnixMS == 0 { // an earlier node gives none
			return change, err
		} else if late := time.Since(change.Began); late >= prompt {
			change.Outset.Late = late
		}
		if time.Since(asked) < prompt {
			break
		}
	}
	return change, nil
}

// orderQuery sends Began as an age, so that the caller's clock does not matter.
func (c Change) orderQuery() url.Values {
	query := url.Values{}
	if !c.Began.IsZero() {
		query.Set("age", time.Since(c.Began).Round(time.Millisecond).String())
	}
	if c.Outset.UnixMS != 0 {
		query.Set("outset", c.Outset.String())
	}
	return query
}
