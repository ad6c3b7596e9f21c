package client

import (
	"context"
	"net/http"
	"net/url"

	"tidewell/internal/front/token"
)

// CreateToken returns a new token that allows only what the grant says.
func (c *Client) CreateToken(ctx context.Context, grant token.Grant) (string, error) {
	return call[string](ctx, c, http.MethodPost, "/tokens", grant)
}

// Tokens lists the limited tokens, without their secrets. It does not fail for a part of the directory that is away.
func (c *Client) Tokens(ctx context.Context) (Page[token.Grant], error) {
	return call[Page[token.Grant]](ctx, c, http.MethodGet, "/tokens?partial=true", nil)
}

// RevokeToken ends a limited token.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/tokens/"+url.PathEscape(name), nil)
	return err
}
