package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shakeHands returns the error of the server's side.
func shakeHands(ctx context.Context, s *Source, protocols ...string) error {
	return shakeHandsWith(ctx, s.TLSConfig(), protocols...)
}

func shakeHandsWith(ctx context.Context, config *tls.Config, protocols ...string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_ = tls.Client(far, &tls.Config{ServerName: domain, NextProtos: protocols, InsecureSkipVerify: true}).HandshakeContext(ctx)
	}()
	return tls.Server(near, config).HandshakeContext(ctx)
}

func someCertificate() *tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &server.TLS.Certificates[0]
}

func TestAnOrderOutlastsItsHandshakeAndLetsItsChallengeIn(t *testing.T) {
	cert, orders := someCertificate(), make(chan context.Context)
	s := &Source{copies: copies{dir: t.TempDir()}}
	s.fetch = func(ctx context.Context, hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if len(hello.SupportedProtos) > 0 {
			return cert, nil
		}
		orders <- ctx
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	client, leave := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- shakeHands(client, s) }()
	order := <-orders
	leave()
	require.NoError(t, shakeHands(t.Context(), s, challengeProtocol))
	require.NoError(t, order.Err())
	require.ErrorIs(t, <-ended, context.Canceled)
}

func TestACopyIsServedWhileTheDirectoryFailsOrIsSilent(t *testing.T) {
	errNoQuorum := errors.New("no quorum")
	for _, silence := range []time.Duration{0, time.Hour} {
		s := &Source{copies: copies{dir: t.TempDir()}}
		s.fetch = func(ctx context.Context, _ *tls.ClientHelloInfo) (*tls.Certificate, error) {
			select {
			case <-time.After(silence):
			case <-ctx.Done():
			case <-t.Context().Done():
			}
			return nil, errNoQuorum
		}
		if silence == 0 {
			require.ErrorIs(t, shakeHands(t.Context(), s), errNoQuorum, "there is no copy yet")
		}
		require.NoError(t, s.copies.write(domain, someCertificate()))
		require.NoError(t, shakeHands(t.Context(), s))
	}
}
