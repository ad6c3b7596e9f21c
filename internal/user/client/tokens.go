package client

import (
	"context"
	"net/http"
	"net/url"

	"tidewell/internal/front/token"
)

// NewToken asks for a token. The fields are those of token.Grant; ceilings that it leaves out are the defaults.
type NewToken struct {
	Name     string              `json:"name"`
	Apps     []string            `json:"apps"`
	Metrics  bool                `json:"metrics"`
	Ceilings token.CeilingChange `json:"ceilings"`
}

// CreateToken returns a new token that allows only what was asked for.
func (c *Client) CreateToken(ctx context.Context, asked NewToken) (string, error) {
	return call[string](ctx, c, http.MethodPost, "/tokens", asked)
}

// SetCeilings changes a token's ceilings. Its apps keep the settings that they have.
func (c *Client) SetCeilings(ctx context.Context, name string, change token.CeilingChange) (token.Grant, error) {
	return call[token.Grant](ctx, c, http.MethodPatch, "/tokens/"+url.PathEscape(name)+"/ceilings", change)
}

// Tokens lists the limited tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) ([]token.Grant, error) {
	return call[[]token.Grant](ctx, c, http.MethodGet, "/tokens", nil)
}

// RevokeToken ends a limited token.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/tokens/"+url.PathEscape(name), nil)
	return err
}
