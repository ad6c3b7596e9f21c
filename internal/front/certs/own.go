package certs

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"tidewell/internal/wait"
)

// rereadGap is how often the operator's files are looked at.
const rereadGap = 5 * time.Second

// ownFiles is one of the operator's certificates on disk.
type ownFiles struct {
	cert, key string
	seen      [sha256.Size]byte // of what they last held
}

// loadIfChanged returns neither a pair nor an error if the files read as they last did.
func (f *ownFiles) loadIfChanged() (*tls.Certificate, error) {
	cert, certErr := os.ReadFile(f.cert)
	key, keyErr := os.ReadFile(f.key)
	sum := sha256.Sum256(slices.Concat(cert, key))
	if sum == f.seen {
		return nil, nil
	}
	f.seen = sum
	var pair tls.Certificate
	err := errors.Join(certErr, keyErr)
	if err == nil {
		pair, err = tls.X509KeyPair(cert, key)
	}
	if err != nil {
		return nil, fmt.Errorf("load --tls-cert %s: %w", f.cert, err)
	}
	return &pair, nil
}

func (s *Source) owned() []tls.Certificate {
	s.ownMu.RLock()
	defer s.ownMu.RUnlock()
	return s.own
}

// followOwn takes up renewed files. A renewal replaces two, so a pair that does not load leaves the last in use.
func (s *Source) followOwn(ctx context.Context, files []ownFiles) {
	for wait.For(ctx, rereadGap) {
		for i := range files {
			if pair, err := files[i].loadIfChanged(); err != nil {
				slog.Warn("a certificate's files have changed, and do not load; the last good one stays in use", "error", err)
			} else if pair != nil {
				s.ownMu.Lock()
				s.own = slices.Clone(s.own)
				s.own[i] = *pair
				s.ownMu.Unlock()
				slog.Info("loaded a renewed certificate", "file", files[i].cert, "expires", pair.Leaf.NotAfter)
			}
		}
	}
}
