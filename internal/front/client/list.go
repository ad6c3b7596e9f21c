package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// MaxPage is the most items that one answer holds.
const MaxPage = 1000

// Page is part of a listing in name order. It may be short, or empty, and still have a Next.
type Page[T any] struct {
	Items []T    `json:"items"`
	Next  string `json:"next,omitempty"` // the After of the following page
	// Lacks says what a listing that was allowed to be partial has had to do without.
	Lacks string `json:"lacks,omitempty"`
}

// Paging selects a range of names. Its tags make it the flags of the listing verbs.
type Paging struct {
	Prefix string `help:"Only names that start with this."`
	After  string `placeholder:"NAME" help:"Start after this name: the last one of the page before."`
	Limit  int    `placeholder:"N" help:"Show at most this many (default: all)."`
}

// AppQuery selects apps.
type AppQuery struct {
	Paging  `embed:""`
	State   string `enum:",asleep,waking,awake,saving,stopped,failing,unknown" default:"" placeholder:"STATE" help:"Only apps in this state."`
	Node    string `placeholder:"NAME" help:"Only apps with a replica on this node."`
	Account string `placeholder:"NAME" help:"Only this account's apps."`
}

func (q AppQuery) path() string {
	if q.Account != "" {
		return accountPath(q.Account, "/apps")
	}
	return "/apps"
}

// Apps lists apps, without waking any.
func (c *Client) Apps(ctx context.Context, q AppQuery) ([]App, error) {
	all, err := list[App](ctx, c, q.path(), q.Paging, url.Values{"state": {q.State}, "node": {q.Node}})
	return all.Items, err
}

// SurveyApps is Apps, but does not fail for a part of the directory that is away.
func (c *Client) SurveyApps(ctx context.Context, q AppQuery) (Page[App], error) {
	return list[App](ctx, c, q.path(), q.Paging, url.Values{"state": {q.State}, "node": {q.Node}, "partial": {"true"}})
}

// Node is one member of the cluster.
type Node struct {
	Name    string `json:"name"`
	ID      string `json:"id"`
	State   string `json:"state"` // "up", "draining" or "down"
	Zone    string `json:"zone"`
	Machine string `json:"machine"`
	HTTP    string `json:"http"`
	API     string `json:"api"`
	Peer    string `json:"peer"`
	Level   int    `json:"level"` // the highest format level that it knows
	Slow    bool   `json:"slow,omitempty"`
	Short   bool   `json:"short,omitempty"` // of disk
	Vitals
}

// NodeQuery selects nodes.
type NodeQuery struct {
	Paging `embed:""`
	State  string `enum:",up,draining,down" default:"" placeholder:"STATE" help:"Only nodes in this state."`
	Zone   string `help:"Only nodes in this zone."`
}

// Nodes lists the nodes that this one knows.
func (c *Client) Nodes(ctx context.Context, q NodeQuery) ([]Node, error) {
	all, err := list[Node](ctx, c, "/nodes", q.Paging, url.Values{"state": {q.State}, "zone": {q.Zone}})
	return all.Items, err
}

// Drain moves every replica off a node, reports its progress to out, and returns
// once the node holds nothing.
func (c *Client) Drain(ctx context.Context, node string, out io.Writer) error {
	_, err := c.watch(ctx, http.MethodPost, "/nodes/"+url.PathEscape(node)+"/drain", nil, out)
	return err
}

// PrepareReboot saves the apps whose home is the node, so that they keep their caches whatever kernel it comes back with.
func (c *Client) PrepareReboot(ctx context.Context, node string, out io.Writer) error {
	_, err := c.watch(ctx, http.MethodPost, "/nodes/"+url.PathEscape(node)+"/prepare-reboot", nil, out)
	return err
}

// StopForReboot is PrepareReboot, but stops the apps cleanly and keeps no images.
func (c *Client) StopForReboot(ctx context.Context, node string, out io.Writer) error {
	_, err := c.watch(ctx, http.MethodPost, "/nodes/"+url.PathEscape(node)+"/prepare-reboot?stop", nil, out)
	return err
}

// UndoPrepareReboot tells a node that no reboot is coming.
func (c *Client) UndoPrepareReboot(ctx context.Context, node string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/nodes/"+url.PathEscape(node)+"/prepare-reboot", nil)
	return err
}

// Undrain lets a drained node take replicas again.
func (c *Client) Undrain(ctx context.Context, node string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/nodes/"+url.PathEscape(node)+"/drain", nil)
	return err
}

// list joins the pages into one.
func list[T any](ctx context.Context, c *Client, path string, paging Paging, query url.Values) (Page[T], error) {
	items, lacks := []T{}, []string{}
	query.Set("prefix", paging.Prefix)
	for after := paging.After; ; {
		limit := MaxPage
		if paging.Limit != 0 {
			limit = min(limit, paging.Limit-len(items))
		}
		query.Set("after", after)
		query.Set("limit", strconv.Itoa(limit))
		page, err := call[Page[T]](ctx, c, http.MethodGet, path+"?"+query.Encode(), nil)
		if err != nil {
			return Page[T]{}, err
		}
		if items = append(items, page.Items...); page.Lacks != "" && !slices.Contains(lacks, page.Lacks) {
			lacks = append(lacks, page.Lacks)
		}
		if after = page.Next; after == "" || paging.Limit > 0 && len(items) >= paging.Limit {
			return Page[T]{Items: items, Lacks: strings.Join(lacks, "; ")}, nil
		}
	}
}
