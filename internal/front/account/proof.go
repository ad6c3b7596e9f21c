package account

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/publicsuffix"

	"tidewell/internal/app"
)

const (
	proofLabel, proofPrefix = "_tidewell.", "tidewell-account="
	proofPatience           = 10 * time.Second
)

// ErrUnproven means that the DNS does not say that a domain is the account's.
var ErrUnproven = errors.New("has not shown that it controls")

// Resolver is the part of net.Resolver that proofs need.
type Resolver interface {
	LookupTXT(ctx context.Context, name string) ([]string, error)
}

// ResolverAt asks one name server, or for the zero address the system's.
func ResolverAt(server netip.AddrPort) Resolver {
	if !server.IsValid() {
		return net.DefaultResolver
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.String())
	}}
}

// Proof returns the text of the record by which a domain's owner gives it to an account.
func Proof(id app.AccountID) string { return proofPrefix + string(id) }

// CheckProof looks for that record under the host name, and under each above it up to the registered domain.
func CheckProof(ctx context.Context, dns Resolver, id app.AccountID, host string) error {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	registered, err := publicsuffix.EffectiveTLDPlusOne(host)
	if err != nil {
		return fmt.Errorf("the account %s %w %s, which is no registered domain: ask the operator to add it", id.Name(), ErrUnproven, host)
	}
	var silence string
	for name := host; len(name) >= len(registered); _, name, _ = strings.Cut(name, ".") {
		records, err := dns.LookupTXT(ctx, proofLabel+name+".")
		if slices.Contains(records, Proof(id)) {
			return nil
		} else if failure, ok := errors.AsType[*net.DNSError](err); err != nil && (!ok || !failure.IsNotFound) {
			silence = "; the name servers did not answer for " + proofLabel + name
		}
	}
	return fmt.Errorf("the account %s %w %s: give %s%s a TXT record with the text %s and try again, or ask the operator to add it%s",
		id.Name(), ErrUnproven, host, proofLabel, host, Proof(id), silence)
}
