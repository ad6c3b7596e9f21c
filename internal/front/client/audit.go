package client

import (
	"context"
	"net/url"

	"tidewell/internal/front/audit"
	"tidewell/internal/stack/usage"
)

// AuditQuery selects lines of the audit. With no Account it takes the cluster's token.
type AuditQuery struct {
	Account, App, Token string
	usage.Window
	// Limit, unless zero, keeps only that many of the newest.
	Limit int
}

// Audit returns the newest first.
func (c *Client) Audit(ctx context.Context, q AuditQuery) (Page[audit.Line], error) {
	path, query := "/audit", windowQuery(q.Window, "")
	if q.Account != "" {
		path = accountPath(q.Account, path)
	}
	return list[audit.Line](ctx, c, path, Paging{Limit: q.Limit}, url.Values{"app": {q.App}, "token": {q.Token}, "since": query["since"], "until": query["until"]})
}
