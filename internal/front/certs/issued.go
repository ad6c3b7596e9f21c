package certs

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// fetchTime is longer than certmagic gives an order.
	fetchTime = 4 * time.Minute
	// copyAfter is how long a handshake waits for the directory if the node has a copy.
	copyAfter = 250 * time.Millisecond
)

// issued falls back to the node's copy, so that a client gets its 503 while the directory has no quorum.
func (s *Source) issued(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if s.fetch == nil {
		return nil, fmt.Errorf("no certificate for %q", hello.ServerName)
	} else if slices.Contains(hello.SupportedProtos, challengeProtocol) { // an order for this name waits for it
		return s.fetch(hello.Context(), hello)
	}
	fetched := s.fetches.DoChan(hello.ServerName, func() (any, error) { return s.fetchAndKeep(hello) })
	for late := time.After(copyAfter); ; {
		select {
		case result := <-fetched:
			return s.fetchedOrCopy(hello, result)
		case <-late:
			if cert, err := s.copies.certificate(hello); err == nil {
				return cert, nil
			}
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
	}
}

// fetchAndKeep outlasts the handshake, or an issuer that is slower than a client would never finish an order.
func (s *Source) fetchAndKeep(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTime)
	defer cancel()
	cert, err := s.fetch(ctx, hello)
	if err == nil && cert.Leaf != nil {
		s.copies.keep(hello.ServerName, cert)
	}
	return cert, err
}

func (s *Source) fetchedOrCopy(hello *tls.ClientHelloInfo, result singleflight.Result) (*tls.Certificate, error) {
	if result.Err == nil {
		return result.Val.(*tls.Certificate), nil
	} else if cert, err := s.copies.certificate(hello); err == nil {
		return cert, nil
	}
	return nil, result.Err
}
