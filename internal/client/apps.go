package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tidewell/internal/app"
)

// App is one line of a listing.
type App struct {
	Name  string    `json:"name"`
	State app.State `json:"state"`
	// Owner is the node that runs the app, or that last did.
	Owner    string   `json:"owner"`
	Replicas []string `json:"replicas"`
	Version  int      `json:"version"`
	// Error says why State is "unknown": no replica answered.
	Error string `json:"error,omitempty"`
}

// Status describes one app.
type Status struct {
	App
	Parts map[app.Part]app.State `json:"parts"`
	ID    app.ID                 `json:"id"`
	URL   string                 `json:"url"`
	Epoch uint64                 `json:"epoch"`
	// WokenBy and AwakeBecause say why an awake app is so.
	WokenBy      string `json:"woken_by,omitempty"`
	AwakeBecause string `json:"awake_because,omitempty"`
	// Standby is a second node that has the sleeping app's images.
	Standby string                  `json:"standby,omitempty"`
	Details map[app.Part]PartDetail `json:"details"`
}

// PartDetail traces a part's latest start.
type PartDetail struct {
	Origin    string    `json:"origin,omitempty"` // "image" or "cold"
	Note      string    `json:"note,omitempty"`   // why it booted, or was stopped and not captured
	Cause     string    `json:"cause,omitempty"`  // what asked for it
	Asked     time.Time `json:"asked,omitzero"`
	Ready     time.Time `json:"ready,omitzero"`
	Phases    []Phase   `json:"phases,omitempty"`
	BytesRead int64     `json:"bytes_read"`
	Faults    int64     `json:"faults"`
}

// Phase is one timed step of a part's start.
type Phase struct {
	Name  string        `json:"name"`
	Start time.Time     `json:"start"`
	Took  time.Duration `json:"took_ns"`
}

// Status describes the app without waking it.
func (c *Client) Status(ctx context.Context, name string) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, appPath(name, ""), nil)
}

// Sleep puts the app to sleep, and returns once it is sealed.
func (c *Client) Sleep(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, appPath(name, "/sleep"), nil)
	return err
}

// Destroy deletes the app, its data and its domains.
func (c *Client) Destroy(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, appPath(name, ""), nil)
	return err
}

// Logs copies the last lines of the app's output to out, as LogLines in JSON. With
// follow it goes on until ctx ends. It wakes nothing.
func (c *Client) Logs(ctx context.Context, name string, lines int, follow bool, out io.Writer) error {
	query := url.Values{"lines": {strconv.Itoa(lines)}, "follow": {strconv.FormatBool(follow)}}
	_, err := c.watch(ctx, http.MethodGet, appPath(name, "/logs?"+query.Encode()), nil, out)
	return err
}

// LogLine is one line of an app's output.
type LogLine struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"`
	Text   string    `json:"text"`
}

// Domains lists the host names that lead to the app, beside its own.
func (c *Client) Domains(ctx context.Context, name string) ([]string, error) {
	return call[[]string](ctx, c, http.MethodGet, appPath(name, "/domains"), nil)
}

// AddDomain makes every node serve the app at host.
func (c *Client) AddDomain(ctx context.Context, name, host string) error {
	_, err := call[struct{}](ctx, c, http.MethodPut, appPath(name, "/domains/"+url.PathEscape(host)), nil)
	return err
}

// RemoveDomain undoes AddDomain.
func (c *Client) RemoveDomain(ctx context.Context, name, host string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, appPath(name, "/domains/"+url.PathEscape(host)), nil)
	return err
}
