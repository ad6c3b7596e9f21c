package client

import (
	"context"
	"net/http"

	"tidewell/internal/app"
)

// ArchiveSource says where the nodes are to read. All of it may be left out.
type ArchiveSource struct {
	From    string `json:"from,omitempty"`
	Lineage string `json:"lineage,omitempty"`
	App     string `json:"app,omitempty"`
}

// ArchiveListing is what a restore would bring back.
type ArchiveListing struct {
	Lineage string        `json:"lineage"`
	Apps    []ArchivedApp `json:"apps"`
	// NoRoster says why there are no domains or tokens, and why destroyed apps are listed too.
	NoRoster string `json:"no_roster,omitempty"`
}

// ArchivedApp is one app of a listing.
type ArchivedApp struct {
	ID      app.ID   `json:"id"`
	Domains []string `json:"domains,omitempty"`
}

// Unarchive asks for one app of a listing.
type Unarchive struct {
	ArchiveSource
	ID app.ID `json:"id"`
}

// ListArchive changes nothing.
func (c *Client) ListArchive(ctx context.Context, source ArchiveSource) (ArchiveListing, error) {
	return call[ArchiveListing](ctx, c, http.MethodPost, "/archive/list", source)
}

// Unarchive makes a new app, without its domains, and returns the point that it has. That is zero if an earlier call has made it.
func (c *Client) Unarchive(ctx context.Context, name string, asked Unarchive) (Point, error) {
	return call[Point](ctx, c, http.MethodPost, appPath(name, "/unarchive"), asked)
}

// UnarchiveTokens brings back those whose names are free.
func (c *Client) UnarchiveTokens(ctx context.Context, source ArchiveSource) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/archive/tokens", source)
	return err
}
