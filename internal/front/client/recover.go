package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
)

// Stranded is an app, or a shard of the directory, that has lost its quorum. An app is listed only if it has a copy left.
type Stranded struct {
	Name string `json:"name"` // an app's, or directory/NUMBER
	// Survivor is the node with the newest copy. It is empty if every copy is damaged.
	Survivor string `json:"survivor"`
	// Rivals names the nodes whose copies hold different histories. There is then no Survivor: Recover chooses.
	Rivals []string `json:"rivals,omitempty"`
	// Nameless marks an app that is whole, but whose name the directory has lost. It has no Survivor.
	Nameless bool `json:"nameless,omitempty"`
	// Awaited lists the IDs of nodes that must return or be removed first.
	Awaited []string `json:"awaited"`
}

// RemoveNode gives up a node that is down, by name or ID, for good.
func (c *Client) RemoveNode(ctx context.Context, node string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/nodes/"+url.PathEscape(node), nil)
	return err
}

// Stranded lists what has lost its quorum. It fails unless every node answers or has been removed.
func (c *Client) Stranded(ctx context.Context) ([]Stranded, error) {
	return call[[]Stranded](ctx, c, http.MethodGet, "/stranded", nil)
}

// Recover brings back what Stranded lists under name, or all of it if name is empty, and reports
// each to out. Their last writes may be missing. Of those that have Rivals, the copy on the node from goes on.
func (c *Client) Recover(ctx context.Context, name, from string, out io.Writer) error {
	_, err := c.watch(ctx, http.MethodPost, "/stranded/recover?"+url.Values{"only": {name}, "from": {from}}.Encode(), nil, out)
	return err
}
