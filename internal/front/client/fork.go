package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"tidewell/internal/app"
)

// ForkRequest asks for an independent copy of an app.
type ForkRequest struct {
	From string `json:"from"`
	// At names a point, as app.ParseMoment reads it. Client.Fork takes the empty text for the present.
	At string `json:"at"`
	// TTL, unless zero, is how long after it is made the copy is destroyed.
	TTL time.Duration `json:"ttl_ns,omitempty"`
}

// Check reports what no cluster would accept.
func (f ForkRequest) Check() error {
	if f.TTL < 0 {
		return fmt.Errorf("bad time to live %v: use one above zero, such as 3d", f.TTL)
	}
	return app.CheckName(f.From)
}

// Origin says where a fork came from, and when it ends.
type Origin struct {
	Parent  string    `json:"parent"`
	Point   Point     `json:"point"`
	Expires time.Time `json:"expires,omitzero"`
}

// Forked is a copy that exists, whether or not it has booted.
type Forked struct {
	URL         string        `json:"url"`
	Origin      Origin        `json:"origin"`
	Boot        time.Duration `json:"boot_ns"`
	BootFailure string        `json:"boot_failure,omitempty"`
	// ForOperator says that it is not in its parent's account, as the parent is suspended.
	ForOperator bool `json:"for_operator,omitempty"`
}

// Fork makes a new app with all of app.Activities off, and boots it. It wakes nothing of the parent.
func (c *Client) Fork(ctx context.Context, name string, fork ForkRequest) (forked Forked, _ error) {
	if err := cmp.Or(app.CheckName(name), fork.Check()); err != nil {
		return forked, err
	}
	if fork.At == "" {
		now, err := call[Point](ctx, c, http.MethodPost, appPath(fork.From, "/points/present"), nil)
		if err != nil {
			return forked, err
		}
		fork.At = fmt.Sprint(now.ID)
	}
	err := c.whileBusy(ctx, nil, func() (err error) {
		forked, err = call[Forked](ctx, c, http.MethodPost, appPath(name, "/origin"), fork)
		return err
	})
	return forked, err
}
