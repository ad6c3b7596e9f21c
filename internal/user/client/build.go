package client

import (
	"context"
	"io"
	"net/http"

	"tidewell/internal/build/plan"
)

// Build asks for an upload to be built.
type Build struct {
	// Change is the deploy that is to follow, for its variables and limits. Its Code has the upload.
	Change Change    `json:"change"`
	Plan   plan.Plan `json:"plan"`
}

// Build makes a bundle on the node that is called, and returns its digest, for Deploy. It changes no app.
func (c *Client) Build(ctx context.Context, name string, build Build, out io.Writer) (digest string, err error) {
	end, err := c.watch(ctx, http.MethodPost, appPath(name, "/builds"), build, out)
	return end.Bundle, err
}
