package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"strings"
)

// A renewal stores a new key and then its certificate, and may die in between. So the key that it
// replaces is kept, and whichever of the two fits the stored certificate is the one that is loaded.

const (
	sitePrefix, keySuffix, certSuffix = "certificates/", ".key", ".crt"
	previousSuffix                    = ".previous"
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
