package stack

import (
	"context"
	"errors"
	"slices"

	"tidewell/internal/format"
	"tidewell/internal/stack/ledger"
)

// ErrUnknownDomain means that the stack cannot vouch for Ask.Domain, so only the directory can say whose it is.
var ErrUnknownDomain = errors.New("the stack does not know the domain")

// ToEditDomains is the purpose of a visit that calls SetDomains.
const ToEditDomains Purpose = "domains"

func (a Ask) isFor(state ledger.State) bool {
	return a.Domain == "" || slices.Contains(state.Domains, a.Domain)
}

// SetDomains commits the host names that the stack vouches for. While a replica is too old to keep any, it only confirms the epoch.
func (v Visit) SetDomains(ctx context.Context, hosts []string) error {
	if v.user.Tenure().Level() < format.Five {
		return v.Confirm(ctx)
	}
	return v.user.Tenure().Commit(ledger.Record{Kind: ledger.KindDomains, Domains: hosts})
}
