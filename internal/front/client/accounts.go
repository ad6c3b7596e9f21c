package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/account"
	"tidewell/internal/front/token"
)

// OwnerHeader has a call act only on an app of the account with that ID, or with NoAccount on one of the operator's.
// A deploy makes a new app there.
const OwnerHeader, NoAccount = "Tidewell-Account", "none"

// Account describes one account.
type Account struct {
	Name      string           `json:"name"`
	ID        app.AccountID    `json:"id"`
	Created   time.Time        `json:"created"`
	Apps      int              `json:"apps"`
	Ceilings  account.Ceilings `json:"ceilings"`
	Suspended bool             `json:"suspended"`
	// DomainProof is the text of the TXT record, at _tidewell.DOMAIN, that lets it add a domain.
	DomainProof string `json:"domain_proof"`
}

// Caller describes the token of a call. The cluster's own has only Calls.
type Caller struct {
	Token     string     `json:"token,omitempty"`
	Account   string     `json:"account,omitempty"`
	Role      token.Role `json:"role,omitempty"`
	Suspended bool       `json:"suspended,omitempty"`
	// Calls names those that the token allows now, for the apps that it covers.
	Calls []string `json:"calls"`
}

// AccountChange has the ceilings that are to be set.
type AccountChange struct {
	Apps *int `json:"apps,omitempty"`
	account.Given
}

// NewAccount describes an account by how it differs from the defaults.
type NewAccount struct {
	Name string `json:"name"`
	AccountChange
}

// Check reports the first ceiling that no account could have.
func (c AccountChange) Check() error {
	if c.Apps != nil && (*c.Apps < 0 || *c.Apps > account.MaxApps) {
		return fmt.Errorf("bad number of apps %d: use 0 to %d", *c.Apps, account.MaxApps)
	}
	return Change{Idle: c.Idle, MemoryBytes: c.MemoryBytes, DiskBytes: c.DiskBytes, CPUs: c.CPUs, Processes: c.Processes}.Check()
}

// Apply makes the change.
func (c AccountChange) Apply(to *account.Ceilings) {
	to.Apps, to.Idle = given(c.Apps, to.Apps), given(c.Idle, to.Idle)
	to.Limits = app.Limits{
		MemoryBytes: given(c.MemoryBytes, to.Limits.MemoryBytes), DiskBytes: given(c.DiskBytes, to.Limits.DiskBytes),
		CPUs: given(c.CPUs, to.Limits.CPUs), Processes: cmp.Or(given(c.Processes, to.Limits.Processes), app.DefaultProcesses),
	}
}

func accountPath(name, rest string) string { return "/accounts/" + url.PathEscape(name) + rest }

// CreateAccount makes an account with no app and no token.
func (c *Client) CreateAccount(ctx context.Context, asked NewAccount) (Account, error) {
	return call[Account](ctx, c, http.MethodPost, "/accounts", asked)
}

// ChangeAccount sets ceilings. An app meets them at its next release.
func (c *Client) ChangeAccount(ctx context.Context, name string, change AccountChange) (Account, error) {
	return call[Account](ctx, c, http.MethodPatch, accountPath(name, ""), change)
}

// Account describes the one of that name.
func (c *Client) Account(ctx context.Context, name string) (Account, error) {
	return call[Account](ctx, c, http.MethodGet, accountPath(name, ""), nil)
}

// Accounts lists them.
func (c *Client) Accounts(ctx context.Context, paging Paging) ([]Account, error) {
	all, err := list[Account](ctx, c, "/accounts", paging, url.Values{})
	return all.Items, err
}

// OwnAccount returns the name of the account that the client's token says it belongs to, or "".
func (c *Client) OwnAccount() string { return token.AccountNameOf(c.token) }

// For returns a client whose calls act only on the apps of one owner. An earlier release ignores that.
func (c *Client) For(owner app.AccountID) *Client {
	return &Client{base: c.base, token: c.token, http: c.http, owner: cmp.Or(string(owner), NoAccount)}
}
