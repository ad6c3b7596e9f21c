package client

import (
	"context"

	"tidewell/internal/front/requests"
)

// RequestLine is a request, or else a note on what the log lacks.
type RequestLine struct {
	*requests.Request
	Note string `json:"note,omitempty"`
}

// Requests is Logs for the requests that pass a filter.
func (c *Client) Requests(ctx context.Context, name string, filter requests.Filter, lines int, follow bool, each func(RequestLine)) error {
	return readLog(ctx, c, appPath(name, "/requests"), filter.Query(), lines, follow, each)
}
