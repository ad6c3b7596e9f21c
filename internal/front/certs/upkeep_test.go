package certs

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
)

func TestUpkeepOverAYear(t *testing.T) {
	const day = 24 * time.Hour
	errRefused := errors.New("refused")
	for name, c := range map[string]struct {
		needed      error
		downFor     time.Duration // from the start
		least, most int           // orders
		lapses      bool
	}{
		"all is well":               {least: 5, most: 6},
		"the issuer is down a week": {downFor: 68 * day, least: 6, most: 8},
		"the name leads elsewhere":  {downFor: 1000 * day, least: 5, most: 15, lapses: true},
		"the app is gone":           {needed: errRefused, lapses: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				dir, key := &dyingDirectory{values: map[string][]byte{}}, filePrefix+certmagic.StorageKeys.SiteCert("test", domain)
				began, orders, lapsed := time.Now(), 0, false
				var expires time.Time
				issue := func() error {
					public, _, _ := ed25519.GenerateKey(nil)
					request := &x509.CertificateRequest{DNSNames: []string{domain}, PublicKey: public}
					cert, err := issuer{}.Issue(t.Context(), request)
					lapsed = lapsed || !expires.IsZero() && time.Now().After(expires)
					dir.values[key], expires = cert.Certificate, time.Now().AddDate(0, 3, 0)
					return err
				}
				require.NoError(t, issue())
				u := &upkeep{
					store: &storage{directory: dir}, issuer: "test",
					needed: func(context.Context, string) error { return c.needed },
					renew: func(context.Context, string) error {
						mu.Lock()
						defer mu.Unlock()
						if orders++; time.Since(began) < c.downFor {
							return errRefused
						}
						return issue()
					},
				}
				ctx, cancel := context.WithTimeout(t.Context(), 365*day)
				defer cancel()
				u.run(ctx, func(_ context.Context, prefix string, visit func(directory.Entry)) error {
					mu.Lock()
					defer mu.Unlock()
					if strings.HasPrefix(key, prefix) {
						visit(directory.Entry{Key: key, Value: dir.values[key]})
					}
					return nil
				})
				mu.Lock()
				defer mu.Unlock()
				require.Equal(t, c.lapses, lapsed || time.Now().After(expires))
				require.True(t, c.least <= orders && orders <= c.most, "%d orders", orders)
			})
		})
	}
}
