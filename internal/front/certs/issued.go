package certs

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewell/internal/wait"
)

const (
	// fetchTime is longer than certmagic gives an order.
	fetchTime = 4 * time.Minute
	// copyAfter is how long a handshake waits for the directory if the node has a copy.
	copyAfter = 250 * time.Millisecond
	// joinPatience leaves time for the request's refusal within the proxy's 5 s.
	joinPatience = 4 * time.Second
)

// issuedWhileJoining has a handshake for a name that is new to the node wait until the directory can be read.
func (s *Source) issuedWhileJoining(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	cert, err := s.copies.certificate(hello)
	if err == nil || s.config.ACMEEmail == "" {
		return cert, err
	}
	ctx, cancel := context.WithTimeout(hello.Context(), joinPatience)
	defer cancel()
	if wait.On(ctx, s.joined) != nil {
		return nil, err
	}
	return s.issued(hello)
}

// issued takes the first of certmagic's certificate and a hinted one, and falls back to the node's copy. So it needs no quorum.
func (s *Source) issued(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if s.fetch == nil {
		return nil, fmt.Errorf("no certificate for %q", hello.ServerName)
	} else if slices.Contains(hello.SupportedProtos, challengeProtocol) { // an order for this name waits for it
		return s.fetch(hello.Context(), hello)
	}
	var hinted <-chan singleflight.Result
	if s.hint != nil {
		hinted = s.hint(hello.ServerName)
	}
	fetched := s.fetches.DoChan(hello.ServerName, func() (any, error) { return s.fetchAndKeep(hello) })
	var failure error
	for late := time.After(copyAfter); fetched != nil || hinted != nil; {
		select {
		case result := <-fetched:
			if fetched, failure = nil, result.Err; failure == nil {
				return result.Val.(*tls.Certificate), nil
			}
		case result := <-hinted:
			if hinted = nil; result.Err == nil {
				s.copies.keep(hello.ServerName, result.Val.(*tls.Certificate))
				return result.Val.(*tls.Certificate), nil
			}
		case <-late:
			if cert, err := s.copies.certificate(hello); err == nil {
				return cert, nil
			}
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
	}
	if cert, err := s.copies.certificate(hello); err == nil {
		return cert, nil
	}
	return nil, failure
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
