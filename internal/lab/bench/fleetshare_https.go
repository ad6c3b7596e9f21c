package bench

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
)

// secureWay sends requests over HTTPS. No session is resumed, so each new connection has a whole handshake.
type secureWay struct {
	roots      *x509.CertPool
	addrs      map[string]string // a node's HTTPS address, by its plain one
	transports sync.Map          // by transportKey
}

type transportKey struct {
	plain *http.Transport
	host  string
}

// transport returns the twin of a plain one, for one app.
func (w *secureWay) transport(plain *http.Transport, host string) *http.Transport {
	known, ok := w.transports.Load(transportKey{plain, host})
	if !ok {
		twin, dialer := plain.Clone(), tls.Dialer{Config: &tls.Config{RootCAs: w.roots, ServerName: host}}
		twin.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
			return dialer.DialContext(ctx, network, w.addrs[addr])
		}
		known, _ = w.transports.LoadOrStore(transportKey{plain, host}, twin)
	}
	return known.(*http.Transport)
}

// writeWildcard makes a certificate for all apps, and returns what to trust. Its key follows from a secret, so machines trust each other's.
func writeWildcard(secret, certFile, keyFile string) (*x509.CertPool, error) {
	raw := sha256.Sum256([]byte("certificate " + secret))
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), raw[:])
	if err != nil {
		return nil, err
	}
	from, until := time.Now().Add(-time.Hour), time.Now().AddDate(0, 0, 30)
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "tidelab"}, NotBefore: from, NotAfter: until, IsCA: true, BasicConstraintsValid: true}
	leaf := &x509.Certificate{DNSNames: []string{"*.localhost"}, NotBefore: from, NotAfter: until}
	rootDER, rootErr := x509.CreateCertificate(rand.Reader, authority, authority, key.Public(), key)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, authority, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	root, err := x509.ParseCertificate(rootDER)
	if err := errors.Join(rootErr, leafErr, keyErr, err); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(root)
	return roots, errors.Join(
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leafDER}), 0o644),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
}
