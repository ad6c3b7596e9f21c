package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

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

// NewToken describes a token of an account.
type NewToken struct {
	Name string     `json:"name"`
	Role token.Role `json:"role"`
	// Patterns, if there are any, limit it to the apps that one matches. A * stands for any text.
	Patterns []string `json:"patterns,omitempty"`
	// Life, unless zero, is how long it works.
	Life time.Duration `json:"life_ns,omitempty"`
}

// CreateAccountToken returns a new token of the account.
func (c *Client) CreateAccountToken(ctx context.Context, account string, asked NewToken) (string, error) {
	return call[string](ctx, c, http.MethodPost, accountPath(account, "/tokens"), asked)
}

// AccountTokens is Tokens for one account.
func (c *Client) AccountTokens(ctx context.Context, account string) (Page[token.Grant], error) {
	return call[Page[token.Grant]](ctx, c, http.MethodGet, accountPath(account, "/tokens"), nil)
}

// RevokeAccountToken takes the token's name without the account's.
func (c *Client) RevokeAccountToken(ctx context.Context, account, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, accountPath(account, "/tokens/"+url.PathEscape(name)), nil)
	return err
}
