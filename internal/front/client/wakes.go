package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Wake says where and when an app woke.
type Wake struct {
	Node  string    `json:"node"`
	Began time.Time `json:"began"`
	// Why says how the wake came to that node. Older nodes leave it empty.
	Why string `json:"why"`
	// Failure is empty if an answer came of it.
	Failure string `json:"failure"`
}

// Wakes returns those of an app's wakes that its replicas remember, newest first. It is for the operator.
func (c *Client) Wakes(ctx context.Context, name string) ([]Wake, error) {
	return call[[]Wake](ctx, c, http.MethodGet, "/wakes?app="+url.QueryEscape(name), nil)
}
