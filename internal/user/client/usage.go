package client

import (
	"context"
	"net/http"
	"net/url"

	"tidewell/internal/app"
)

// Usage is what an app has used since it was made.
type Usage struct {
	Name string `json:"name"`
	// ID tells the app from an earlier one of the same name, whose totals are gone.
	ID app.ID `json:"id"`
	app.Usage
	// StoredBytes is what the database and /data hold now.
	StoredBytes int64 `json:"stored_bytes"`
	// HomeSilent and Error are as in App.
	HomeSilent bool   `json:"home_silent,omitempty"`
	Error      string `json:"error,omitempty"`
}

// Usage returns one app's usage, without waking it.
func (c *Client) Usage(ctx context.Context, name string) (Usage, error) {
	return call[Usage](ctx, c, http.MethodGet, appPath(name, "/usage"), nil)
}

// Usages lists the usage of apps, without waking any.
func (c *Client) Usages(ctx context.Context, paging Paging) ([]Usage, error) {
	return list[Usage](ctx, c, "/usage", paging, url.Values{})
}
