package route

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/idna"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

const (
	// domainTime is how long a node goes on serving a domain after its removal.
	domainTime = 2 * time.Second
	// domainQuorumWait is how long a request waits to learn of such a removal.
	domainQuorumWait = 500 * time.Millisecond
)

// DomainKey returns the directory key whose value is the ID of the app served at host.
func DomainKey(host string) string { return "domain/" + host }

// CanonicalHost returns a Host header in lower case, without its port or final dot.
func CanonicalHost(host string) string {
	if colon := strings.LastIndexByte(host, ':'); colon > strings.LastIndexByte(host, ']') {
		host = host[:colon]
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// Host returns the host name that every app has.
func (r *Router) Host(name string) string { return name + r.suffix }

// CheckDomain returns the form in which a custom host name is stored and matched.
func (r *Router) CheckDomain(typed string) (string, error) {
	host, err := idna.Lookup.ToASCII(CanonicalHost(strings.TrimSpace(typed)))
	_, notAddr := netip.ParseAddr(host)
	if err != nil || strings.Contains(typed, "/") || notAddr == nil || !validHost(host) {
		return "", fmt.Errorf("bad host name %q: give a DNS name alone, such as shop.example.com", typed)
	}
	if _, own := r.ownName(host); own {
		return "", fmt.Errorf("%s is kept for the app of that name: choose a host name that is not NAME%s", host, r.suffix)
	}
	return host, nil
}

func validHost(host string) bool {
	for label := range strings.SplitSeq(host, ".") {
		if app.CheckName(label) != nil {
			return false
		}
	}
	return len(host) <= 253
}

func (r *Router) ownName(host string) (name string, ok bool) {
	name, ok = strings.CutSuffix(host, r.suffix)
	return name, ok && name != "" && len(name) <= 63 && !strings.Contains(name, ".")
}

type domainOwner struct {
	id   app.ID
	read time.Time
}

// Resolve returns the name of the app that a Host header means. For a custom domain
// it also returns the app's ID: a later app of the same name does not inherit it.
func (r *Router) Resolve(ctx context.Context, hostHeader string) (name string, id app.ID, err error) {
	host := CanonicalHost(hostHeader)
	if name, ok := r.ownName(host); ok {
		return name, "", nil
	}
	owner, known := r.domains.Get(host)
	if known && time.Since(owner.read) < domainTime {
		return owner.id.Name(), owner.id, nil
	}
	if !validHost(host) {
		return "", "", ErrNoApp
	}
	read := r.directory.Hint
	if known {
		// Other requests go on with the old answer, which also stands if there is no quorum.
		r.domains.Add(host, domainOwner{owner.id, time.Now()})
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, domainQuorumWait)
		defer cancel()
		read = r.directory.Get
	}
	entry, err := read(ctx, DomainKey(host))
	switch {
	case errors.Is(err, directory.ErrNotFound):
		r.domains.Remove(host)
		return "", "", ErrNoApp
	case err == nil:
		owner = domainOwner{app.ID(entry.Value), time.Now()}
		r.domains.Add(host, owner)
	case !known:
		return "", "", fmt.Errorf("look up %s: %w", host, err)
	}
	return owner.id.Name(), owner.id, nil
}
