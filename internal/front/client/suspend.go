package client

import (
	"context"
	"net/http"
)

// Suspension says by which orders an app is suspended. It is zero for one that may run.
type Suspension struct {
	Alone       bool `json:"alone,omitempty"`
	WithAccount bool `json:"with_account,omitempty"`
}

func (s Suspension) String() string {
	switch {
	case s.Alone && s.WithAccount:
		return "suspended, by itself and with its account"
	case s.WithAccount:
		return "suspended with its account"
	case s.Alone:
		return "suspended"
	}
	return ""
}

func suspending(suspended bool) string {
	if suspended {
		return http.MethodPut
	}
	return http.MethodDelete
}

// SetSuspended suspends an app and returns once it sleeps, or resumes it. It returns the orders that are then in force.
func (c *Client) SetSuspended(ctx context.Context, name string, suspended bool) (Suspension, error) {
	return call[Suspension](ctx, c, suspending(suspended), appPath(name, "/suspension"), nil)
}

// SetAccountSuspended does that for an account and all its apps. One that is suspended by itself stays so.
func (c *Client) SetAccountSuspended(ctx context.Context, name string, suspended bool) (Account, error) {
	return call[Account](ctx, c, suspending(suspended), accountPath(name, "/suspension"), nil)
}
