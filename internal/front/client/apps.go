package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/host/applog"
)

// App is one line of a listing.
type App struct {
	Name  string    `json:"name"`
	State app.State `json:"state"`
	// Account is empty for an app of the operator's.
	Account    string     `json:"account,omitempty"`
	Suspension Suspension `json:"suspension,omitzero"`
	// Failure says why State is "failing".
	Failure string `json:"failure,omitempty"`
	// Owner is the node that runs the app, or that last did.
	Owner string `json:"owner"`
	// HomeSilent says that Owner did not answer, so State is another replica's word and may be old.
	HomeSilent bool     `json:"home_silent,omitempty"`
	Replicas   []string `json:"replicas"`
	Version    int      `json:"version"`
	// DiskBytes is what its volumes hold. LastUsed is its last request, tunnel, command, scheduled call or deploy.
	DiskBytes int64     `json:"disk_bytes"`
	LastUsed  time.Time `json:"last_used,omitzero"`
	// Full has a sentence for each volume that has no room.
	Full []string `json:"full,omitempty"`
	// Forks lists the copies that have writes which the app lacks.
	Forks []Fork `json:"forks,omitempty"`
	// Outdated says that the app waits to be renewed after an update of its home.
	Outdated bool `json:"outdated,omitempty"`
	// Error says that no replica answered. State is then "unknown".
	Error string `json:"error,omitempty"`
}

// Status describes one app.
type Status struct {
	App
	Parts   map[app.Part]app.State `json:"parts"`
	ID      app.ID                 `json:"id"`
	URL     string                 `json:"url"`
	Epoch   uint64                 `json:"epoch"`
	Level   int                    `json:"level"` // the stack's format level
	Awaited []Awaited              `json:"awaited,omitempty"`
	// RolledBack says that a replica's disk has lost writes which no other that answers has.
	RolledBack bool `json:"rolled_back,omitempty"`
	// OutdatedParts wait to be renewed.
	OutdatedParts []app.Part `json:"outdated_parts,omitempty"`
	// Behind names the replicas that lack much of the data, or are not heard from.
	Behind []string `json:"behind,omitempty"`
	// Short names the replicas whose disks are short for the app.
	Short []string `json:"short,omitempty"`
	// Unconfirmed says that no quorum of the replicas answered, so all this may be old.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// WokenBy and AwakeBecause say why an awake app is so.
	WokenBy      string `json:"woken_by,omitempty"`
	AwakeBecause string `json:"awake_because,omitempty"`
	// WokenByRequest is the method and path, if WokenBy is a request.
	WokenByRequest string `json:"woken_by_request,omitempty"`
	// DiskUsedBytes is what the database and the app's /data hold. Each may hold DiskLimitBytes.
	// It has the cache only if that is durable.
	DiskUsedBytes  map[app.Part]int64 `json:"disk_used_bytes"`
	DiskLimitBytes int64              `json:"disk_limit_bytes"`
	// Archive is nil unless the app's home has one.
	Archive *app.Archived `json:"archive,omitempty"`
	// Details traces each part's latest start, and says why one has no image.
	Details map[app.Part]host.PartStatus `json:"details"`
	// Origin is zero unless the app is a fork.
	Origin Origin         `json:"origin,omitzero"`
	Off    []app.Activity `json:"off,omitempty"`
	app.Background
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

// Move puts the app to sleep, and makes that node, which must hold a replica, its home.
func (c *Client) Move(ctx context.Context, name, node string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, appPath(name, "/move?node="+url.QueryEscape(node)), nil)
	return err
}

// Destroy deletes the app, its data and its domains.
func (c *Client) Destroy(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, appPath(name, ""), nil)
	return err
}

// Abandon is Destroy for an app that has lost its quorum.
func (c *Client) Abandon(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, appPath(name, "/abandon"), nil)
	return err
}

// LogLine is one line of an app's output.
type LogLine = applog.Line

// MaxLogLines is how far back Logs can begin.
const MaxLogLines = 100_000

const followedAhead = 10_000

// Logs gives each of the last lines of the app's output to each. With follow it goes
// on until ctx ends. It wakes nothing.
func (c *Client) Logs(ctx context.Context, name string, lines int, follow bool, each func(LogLine)) error {
	return readLog(ctx, c, appPath(name, "/logs"), url.Values{}, lines, follow, each)
}

func readLog[Line any](ctx context.Context, c *Client, path string, query url.Values, lines int, follow bool, each func(Line)) error {
	query["lines"], query["follow"] = []string{strconv.Itoa(lines)}, []string{strconv.FormatBool(follow)}
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		_, err := c.watch(ctx, http.MethodGet, path+"?"+query.Encode(), nil, w)
		w.CloseWithError(err)
	}()
	var err error
	ahead := make(chan Line, min(max(lines, 0), MaxLogLines)+followedAhead) // a node does not wait for a reader that pauses
	go func() {
		defer close(ahead)
		err = ReadLogLines(r, func(line Line) { ahead <- line })
	}()
	var cut error
	for line := range ahead {
		if cut = ctx.Err(); cut == nil {
			each(line)
		}
	}
	return cmp.Or(err, cut)
}

// ReadLogLines decodes lines in JSON until r ends.
func ReadLogLines[Line any](r io.Reader, each func(Line)) error {
	for decoder := json.NewDecoder(r); ; {
		var line Line
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		each(line)
	}
}

// Domains lists the host names that lead to the app, beside its own.
func (c *Client) Domains(ctx context.Context, name string) ([]string, error) {
	return call[[]string](ctx, c, http.MethodGet, appPath(name, "/domains"), nil)
}

// AddDomain makes every node serve the app at domain.
func (c *Client) AddDomain(ctx context.Context, name, domain string) error {
	return c.changeDomain(ctx, http.MethodPut, name, domain)
}

// RemoveDomain undoes AddDomain.
func (c *Client) RemoveDomain(ctx context.Context, name, domain string) error {
	return c.changeDomain(ctx, http.MethodDelete, name, domain)
}

func (c *Client) changeDomain(ctx context.Context, method, name, domain string) error {
	if strings.Contains(domain, "/") { // it might never reach the node's own check
		return fmt.Errorf("bad host name %q: give a DNS name alone, with no scheme or slash", domain)
	}
	_, err := call[struct{}](ctx, c, method, appPath(name, "/domains/"+url.PathEscape(domain)), nil)
	return err
}

// Awaited is a node that must answer, or be removed, before a replica whose disk may be an old one can vote.
type Awaited struct {
	Name string `json:"name"`
	ID   string `json:"id"`
}
