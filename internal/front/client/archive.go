package client

import (
	"context"
	"net/http"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/token"
)

// ArchiveSource says where the nodes are to read. All of it may be left out.
type ArchiveSource struct {
	From    string `json:"from,omitempty"`
	Lineage string `json:"lineage,omitempty"`
	// App is a name or an ID.
	App string `json:"app,omitempty"`
	// OwnToo lets the cluster's own lineage be found with no App.
	OwnToo bool `json:"own_too,omitempty"`
}

// ArchiveListing is what a restore would bring back.
type ArchiveListing struct {
	Lineage string        `json:"lineage"`
	Apps    []ArchivedApp `json:"apps"`
	// NoRoster says why there are no domains or tokens, and why destroyed apps are listed too.
	NoRoster string `json:"no_roster,omitempty"`
	// Held has the end of every history in the lineage, or of those of the source's App.
	Held []ArchivedPoint `json:"held,omitempty"`
	// LostTokens had left their cluster without being revoked.
	LostTokens []string `json:"lost_tokens,omitempty"`
}

// ArchivedPoint is the end of one history of an app.
type ArchivedPoint struct {
	ID    app.ID    `json:"id"`
	Point uint64    `json:"point"`
	Time  time.Time `json:"time"`
	State string    `json:"state"`
	// PassedOver says that a restore leaves it out, though it may be what is wanted.
	PassedOver bool `json:"passed_over,omitempty"`
}

// ArchivedApp is one app of a listing.
type ArchivedApp struct {
	ID      app.ID   `json:"id"`
	Domains []string `json:"domains,omitempty"`
	// Survives says that this cluster still has the app itself, and may lack only its domains.
	Survives bool `json:"survives,omitempty"`
	// AwaitsDomains says that a restore has made this very app here, and has not given it all of its origin's.
	AwaitsDomains bool `json:"awaits_domains,omitempty"`
}

// Unarchive asks for one app of a listing.
type Unarchive struct {
	ArchiveSource
	ID app.ID `json:"id"`
	// Point is 0 for the newest.
	Point uint64 `json:"point,omitempty"`
}

// ListArchive changes nothing.
func (c *Client) ListArchive(ctx context.Context, source ArchiveSource) (ArchiveListing, error) {
	return call[ArchiveListing](ctx, c, http.MethodPost, "/archive/list", source)
}

// Unarchive makes a new app, without its domains, and returns the point that it has. That is zero if an earlier call has made it.
func (c *Client) Unarchive(ctx context.Context, name string, asked Unarchive) (Point, error) {
	return call[Point](ctx, c, http.MethodPost, appPath(name, "/unarchive"), asked)
}

// UnarchiveTokens brings back those whose names are free, unless they were revoked.
func (c *Client) UnarchiveTokens(ctx context.Context, source ArchiveSource) (token.Imported, error) {
	return call[token.Imported](ctx, c, http.MethodPost, "/archive/tokens", source)
}
