package certs

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/caddyserver/certmagic"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/cluster/directory"
)

const hintTimeout = 5 * time.Second

// hints reads issued certificates from any copy of the directory, in one round trip. That takes no
// trust: a pair that fits and is in date is good, however old the copies that it came from.
type hints struct {
	directory interface {
		Hint(ctx context.Context, key string) (directory.Entry, error)
	}
	cache  *certmagic.Cache
	issuer string
	reads  singleflight.Group
}

func (h *hints) read(host string) <-chan singleflight.Result {
	host = strings.ToLower(host)
	inDate := func(cert certmagic.Certificate) bool { return !cert.Expired() } // another node may have renewed one that is not
	if !certmagic.SubjectQualifiesForCert(host) || slices.ContainsFunc(h.cache.AllMatchingCertificates(host), inDate) {
		return nil
	}
	return h.reads.DoChan(host, func() (any, error) { return h.load(host) })
}

func (h *hints) load(host string) (*tls.Certificate, error) {
	ctx, cancel := context.WithTimeout(context.Background(), hintTimeout)
	defer cancel()
	var chain, key directory.Entry
	keyName := filePrefix + certmagic.StorageKeys.SitePrivateKey(h.issuer, host)
	reads, reading := errgroup.WithContext(ctx)
	reads.Go(func() (err error) {
		chain, err = h.directory.Hint(reading, filePrefix+certmagic.StorageKeys.SiteCert(h.issuer, host))
		return err
	})
	reads.Go(func() (err error) {
		key, err = h.directory.Hint(reading, keyName)
		return err
	})
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(chain.Value, key.Value)
	if err != nil { // a renewal is under way, or died
		if key, err = h.directory.Hint(ctx, keyName+previousSuffix); err == nil {
			pair, err = tls.X509KeyPair(chain.Value, key.Value)
		}
	}
	if err != nil {
		return nil, err
	} else if time.Now().After(pair.Leaf.NotAfter) {
		return nil, fmt.Errorf("the certificate of %s has expired", host)
	}
	return &pair, pair.Leaf.VerifyHostname(host) // two names may have one name in storage
}
