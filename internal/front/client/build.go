package client

import (
	"context"
	"errors"
	"fmt"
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
	if lost, ok := errors.AsType[*streamLost](err); ok {
		return "", fmt.Errorf("%s during the build, so the app was not changed: deploy again: %w", lost.what(), lost.cause)
	}
	return end.Bundle, err
}
