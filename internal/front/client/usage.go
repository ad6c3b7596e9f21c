package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/usage"
)

// Usage is what one app has used.
type Usage struct {
	Name  string        `json:"name"`
	Total usage.Figures `json:"total"`
	// Periods add up to Total. Those with no use and no disk are left out.
	Periods []usage.Figures `json:"periods"`
	// DiskBytes is what its volumes hold now.
	DiskBytes int64     `json:"disk_bytes"`
	LastUsed  time.Time `json:"last_used,omitzero"`
	// Unconfirmed says that the latest counts may be missing, since replicas did not answer.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// AccountUsage is what the apps of an account have used, destroyed ones too.
type AccountUsage struct {
	Name string `json:"name"`
	// Total adds up Apps, peaks too.
	Total usage.Figures `json:"total"`
	// Apps leaves out those that have used nothing.
	Apps []BilledApp `json:"apps"`
	// Unconfirmed says that the latest counts may be missing, since replicas did not answer.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// EarlierApps is the name of the line for all the destroyed apps that are no longer told apart.
const EarlierApps = "(earlier)"

// BilledApp is one line of AccountUsage.
type BilledApp struct {
	Name      string        `json:"name"`
	ID        app.ID        `json:"id,omitempty"`
	Destroyed time.Time     `json:"destroyed,omitzero"`
	Total     usage.Figures `json:"total"`
	// Periods is empty unless a step was asked for.
	Periods []usage.Figures `json:"periods,omitempty"`
}

// AppUsage is one line of Top.
type AppUsage struct {
	Name string `json:"name"`
	usage.Figures
	DiskBytes int64 `json:"disk_bytes"`
}

// MaxTop is the most apps that Top returns.
const MaxTop = 1000

func windowQuery(w usage.Window, by string) url.Values {
	query := url.Values{"by": {by}}
	for name, at := range map[string]time.Time{"since": w.Since, "until": w.Until} {
		if !at.IsZero() {
			query.Set(name, at.UTC().Format(time.RFC3339))
		}
	}
	return query
}

// Usage adds up a window, by default the last 30 days, in steps of an "hour", a "day" or a "month". With no step it picks one. It wakes nothing.
func (c *Client) Usage(ctx context.Context, name string, w usage.Window, step string) (Usage, error) {
	return call[Usage](ctx, c, http.MethodGet, appPath(name, "/usage?"+windowQuery(w, step).Encode()), nil)
}

// AccountUsage is Usage for an account. It fails if an app would be missing.
func (c *Client) AccountUsage(ctx context.Context, name string, w usage.Window, step string) (AccountUsage, error) {
	return call[AccountUsage](ctx, c, http.MethodGet, accountPath(name, "/usage?"+windowQuery(w, step).Encode()), nil)
}

// Top returns the apps of the whole cluster that have used the most of something, by default in the last hour. It wakes nothing.
func (c *Client) Top(ctx context.Context, w usage.Window, by string, limit int) (Page[AppUsage], error) {
	query := windowQuery(w, by)
	query.Set("limit", strconv.Itoa(limit))
	return call[Page[AppUsage]](ctx, c, http.MethodGet, "/top?"+query.Encode(), nil)
}
