package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"tidewell/internal/app"
)

// Point is an app's database, files and release at one instant.
type Point struct {
	ID      uint64    `json:"id"`
	Time    time.Time `json:"time"`
	Cause   app.Cause `json:"cause"`
	Label   string    `json:"label,omitempty"`
	Version int       `json:"version"`
}

// History is the points that an app can be rewound to, oldest first.
type History struct {
	Points []Point `json:"points"`
	// KeptFor is zero if the app keeps none.
	KeptFor time.Duration `json:"kept_for_ns"`
	// UsedBytes is about what they take beyond the present, on each replica.
	UsedBytes int64 `json:"used_bytes"`
	RoomBytes int64 `json:"room_bytes"`
	// ShortOfDisk says that automatic points have less room than that, because of one of the app's nodes.
	ShortOfDisk bool `json:"short_of_disk,omitempty"`
	// Crowding names, a line each, the marks that are about to go because there are too many points or releases.
	Crowding string `json:"crowding,omitempty"`
	// Squeezed is when points last went for lack of room, and LostLabel the latest that has gone that way.
	Squeezed  time.Time `json:"squeezed,omitzero"`
	LostLabel string    `json:"lost_label,omitempty"`
}

// History wakes nothing.
func (c *Client) History(ctx context.Context, name string) (History, error) {
	return call[History](ctx, c, http.MethodGet, appPath(name, "/points"), nil)
}

// Mark makes a point with all that the app has confirmed so far. It wakes nothing.
func (c *Client) Mark(ctx context.Context, name, label string) (Point, error) {
	return call[Point](ctx, c, http.MethodPost, appPath(name, "/points?label="+url.QueryEscape(label)), nil)
}

// RewindPreview is what a rewind would do now.
type RewindPreview struct {
	Point Point `json:"point"`
	// Variables names those that would change.
	Variables []string `json:"variables,omitempty"`
	// QueuedJobs counts those of the libraries in Counted, unless Uncounted says why not. An earlier release names none, and counts BullMQ's and Sidekiq's.
	QueuedJobs int64  `json:"queued_jobs"`
	Counted    string `json:"counted,omitempty"`
	Uncounted  string `json:"uncounted,omitempty"`
	// UndoHasCache says that the way back would hold the cache too.
	UndoHasCache bool `json:"undo_has_cache,omitempty"`
	// PointHasCache says that the point has a cache for Rewind.LoadCache.
	PointHasCache bool `json:"point_has_cache,omitempty"`
}

// PreviewRewind finds a point as app.ParseMoment reads it. It wakes the cache.
func (c *Client) PreviewRewind(ctx context.Context, name, moment string) (RewindPreview, error) {
	return call[RewindPreview](ctx, c, http.MethodGet, appPath(name, "/rewind?to="+url.QueryEscape(moment)), nil)
}

// Rewind asks to take an app back to the point with that ID.
type Rewind struct {
	To      uint64 `json:"to"`
	KeepEnv bool   `json:"keep_env,omitempty"`
	// MadeAt, unless zero, is the point's time. The name's next app may have another point of that number.
	MadeAt time.Time `json:"made_at,omitzero"`
	// LoadCache fills the emptied cache with the keys that the point has.
	LoadCache bool `json:"load_cache,omitempty"`
}

// Rewind returns once the app has booted on the point's data, or has failed to: see End.BootFailure.
func (c *Client) Rewind(ctx context.Context, name string, rewind Rewind, out io.Writer) (End, error) {
	return c.watch(ctx, http.MethodPost, appPath(name, "/rewind"), rewind, out)
}
