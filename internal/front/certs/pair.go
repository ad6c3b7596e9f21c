package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"strings"

	"github.com/caddyserver/certmagic"
)

// A renewal stores a new key and then its certificate, and may die in between. So the key that it
// replaces is kept, and whichever of the two fits the stored certificate is the one that is loaded.

const (
	sitePrefix, keySuffix, certSuffix = "certificates/", ".key", ".crt"
	previousSuffix, compromisedSuffix = ".previous", ".compromised"
)

func isSiteKey(name string) bool {
	return strings.HasPrefix(name, sitePrefix) && strings.HasSuffix(name, keySuffix)
}

// keepSiteKey copies the key that is in use aside.
func (s *storage) keepSiteKey(ctx context.Context, name string) error {
	key, err := s.loadSiteKey(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.write(ctx, name+previousSuffix, key)
}

// loadSiteKey fails with fs.ErrNotExist if no key fits, so that a new pair is issued.
func (s *storage) loadSiteKey(ctx context.Context, name string) ([]byte, error) {
	cert, err := s.read(ctx, strings.TrimSuffix(name, keySuffix)+certSuffix)
	if err != nil {
		return nil, err
	}
	for _, candidate := range []string{name, name + previousSuffix} {
		key, err := s.read(ctx, candidate)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if _, err := tls.X509KeyPair(cert, key); err == nil {
			return key, nil
		}
	}
	return nil, fs.ErrNotExist
}

// outlastsDelete covers a site's entries. certmagic undoes a store that failed halfway by deleting what it has
// written, which by then is the only pair. Only a key that it has set aside as compromised is to go.
func (s *storage) outlastsDelete(ctx context.Context, name string) bool {
	if !strings.HasPrefix(name, sitePrefix) {
		return false
	}
	compromised, err := s.read(ctx, name+compromisedSuffix)
	stored, _ := s.read(ctx, name)
	return err != nil || !bytes.Equal(stored, compromised)
}

// beforeOrder is certmagic's OnEvent. Issuers allow few orders for a name, so none is made that could not be stored.
func (s *storage) beforeOrder(issuer certmagic.Issuer) func(context.Context, string, map[string]any) error {
	return func(ctx context.Context, event string, data map[string]any) error {
		if event != "cert_obtaining" {
			return nil
		}
		host, _ := data["identifier"].(string)
		keys, of := certmagic.StorageKeys, issuer.IssuerKey()
		key := keys.SitePrivateKey(of, host)
		for _, name := range []string{key, key + previousSuffix, keys.SiteCert(of, host), keys.SiteMeta(of, host)} {
			if _, err := s.read(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	}
}
