package certs

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOwnCertificateThatIsValidGoesFirst(t *testing.T) {
	lasting := func(fromDay, toDay int) tls.Certificate {
		_, key, _ := ed25519.GenerateKey(nil)
		now := time.Now()
		return tls.Certificate{
			Certificate: [][]byte{nil}, PrivateKey: key,
			Leaf: &x509.Certificate{DNSNames: []string{domain}, NotBefore: now.AddDate(0, 0, fromDay), NotAfter: now.AddDate(0, 0, toDay)},
		}
	}
	hello := &tls.ClientHelloInfo{ServerName: domain, SupportedVersions: []uint16{tls.VersionTLS13}}
	s := &Source{own: []tls.Certificate{lasting(-9, -1), lasting(1, 9), lasting(-1, 1)}}
	got, err := s.certificate(hello)
	require.NoError(t, err)
	require.Same(t, &s.own[2], got)

	s.own = s.own[:1]
	got, err = s.certificate(hello)
	require.NoError(t, err)
	require.Same(t, &s.own[0], got, "its client can then say what is wrong")
}

func TestAHostThatCanGetNoCertificateIsRefused(t *testing.T) {
	const reserved = "my--shop.apps.test"
	issuing := &Source{config: Config{ACMEEmail: "ops@example.test"}}
	require.ErrorContains(t, issuing.CheckHost(reserved), "hyphens")
	require.NoError(t, issuing.CheckHost("your--shop.apps.test"))
	issuing.own = []tls.Certificate{{Leaf: &x509.Certificate{DNSNames: []string{"*.apps.test"}}}}
	require.NoError(t, issuing.CheckHost(reserved))
	require.NoError(t, (*Source)(nil).CheckHost(reserved))
}
