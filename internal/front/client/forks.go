package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// Fork is a node's copy of an app, or of a shard of the directory, with writes that another replica lacks.
type Fork struct {
	ID   string `json:"id"`
	Name string `json:"name"` // an app's, or directory/NUMBER
	// Kind is "fork" for a copy that was set aside, "tie" for one that Recover may choose,
	// and "tail" for a log's last records, which were probably never acknowledged.
	Kind  string    `json:"kind"`
	Node  string    `json:"node"`
	Found time.Time `json:"found"`
}

// Warning tells the app's owner of it.
func (f Fork) Warning() string {
	if f.Kind == "tie" {
		return fmt.Sprintf("%s holds one of two histories, and the app is down until `tidewell recover` chooses", f.Node)
	}
	return fmt.Sprintf("acknowledged writes are missing: %s keeps them as copy %s, see `tidewell forks`", f.Node, f.ID)
}

// Forks lists the cluster's, and if asked the tails on the nodes that answer.
func (c *Client) Forks(ctx context.Context, tails bool) ([]Fork, error) {
	return call[[]Fork](ctx, c, http.MethodGet, fmt.Sprint("/forks?tails=", tails), nil)
}

// OpenFork turns a kept copy into a new app.
func (c *Client) OpenFork(ctx context.Context, id, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/forks/"+url.PathEscape(id)+"/open?as="+url.QueryEscape(name), nil)
	return err
}

// DropFork deletes a kept copy.
func (c *Client) DropFork(ctx context.Context, id string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/forks/"+url.PathEscape(id), nil)
	return err
}
