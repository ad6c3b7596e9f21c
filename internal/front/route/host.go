package route

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/idna"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
)

const (
	// DomainLease is how long a quorum's word on a domain is used, counted from when it was asked for.
	// An add or a removal waits that long before it is reported. It also outlasts the time for which a deposed home hands requests to its app.
	DomainLease = time.Second
	// domainReadTimeout outlasts the requests that wait for the read.
	domainReadTimeout = 5 * time.Second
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

// IsReserved reports whether a host name is the platform's: its domain, one above that, or one beneath it that is not beneath the named app's own.
func (r *Router) IsReserved(host, name string) bool {
	return strings.HasSuffix(r.suffix, "."+host) || strings.HasSuffix(host, r.suffix) && !strings.HasSuffix(host, "."+r.Host(name))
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
	id       app.ID // empty if the read found nobody, or failed
	asked    time.Time
	hinted   bool    // by one copy, which gives no lease
	door     peer.ID // of a hint
	renewing atomic.Bool
}

func (o *domainOwner) isFreshAt(moment time.Time) bool { return moment.Sub(o.asked) < DomainLease }

// Resolve returns the name of the app that a Host header means. For a custom domain
// it also returns the app's ID: a later app of the same name does not inherit it.
// It goes by a quorum of the directory.
func (r *Router) Resolve(ctx context.Context, hostHeader string) (name string, id app.ID, err error) {
	host := CanonicalHost(hostHeader)
	if name, ok := r.ownName(host); ok {
		return name, "", nil
	}
	arrived := time.Now()
	if owner, known := r.domains.Get(host); known && !owner.hinted && owner.isFreshAt(arrived) {
		if arrived.Sub(owner.asked) > DomainLease/2 && !owner.renewing.Swap(true) {
			r.readDomain(host) // so that steady traffic never waits
		}
		return owner.id.Name(), owner.id, nil
	}
	if !validHost(host) {
		return "", "", ErrNoApp
	}
	for { // a read that was under way already may be too old
		select {
		case <-ctx.Done():
			return "", "", fmt.Errorf("look up %s: %w", host, ctx.Err())
		case read := <-r.readDomain(host):
			switch owner := read.Val.(*domainOwner); {
			case owner.id != "" && owner.isFreshAt(arrived):
				return owner.id.Name(), owner.id, nil
			case owner.asked.Before(arrived):
			case errors.Is(read.Err, directory.ErrNotFound):
				return "", "", ErrNoApp
			default:
				return "", "", fmt.Errorf("look up %s: %w", host, read.Err)
			}
		}
	}
}

// readDomain starts a read, or joins the one under way. It belongs to no request, as its client may leave.
func (r *Router) readDomain(host string) <-chan singleflight.Result {
	return r.domainReads.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), domainReadTimeout)
		defer cancel()
		owner := &domainOwner{asked: time.Now()}
		entry, err := r.directory.Get(ctx, DomainKey(host))
		if err == nil {
			owner.id = app.ID(entry.Value)
			r.domains.Add(host, owner)
		} else if errors.Is(err, directory.ErrNotFound) {
			r.domains.Remove(host)
		}
		return owner, err
	})
}
