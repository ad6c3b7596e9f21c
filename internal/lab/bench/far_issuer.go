package bench

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"os"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
)

// issuer is an ACME server on loopback that sends no challenges.
type issuer struct {
	*httptest.Server
	roots     *x509.CertPool // of what it issues
	nodeFlags []string
}

func startIssuer(trustFile string) (*issuer, error) {
	err := errors.Join(os.Setenv("PEBBLE_VA_NOSLEEP", "1"), os.Setenv("PEBBLE_VA_ALWAYS_VALID", "1"), os.Setenv("PEBBLE_WFE_NONCEREJECT", "0"))
	quiet, store := log.New(io.Discard, "", 0), db.NewMemoryStore()
	authority := ca.New(quiet, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {}})
	front := wfe.New(quiet, store, va.New(quiet, 0, 0, false, "", store), authority, []string{"pebble.test"}, false, false, 1, 1)
	i := &issuer{Server: httptest.NewTLSServer(front.Handler()), roots: x509.NewCertPool()}
	i.roots.AddCert(authority.GetRootCert(0).Cert)
	i.nodeFlags = []string{"--acme-email", "ops@shop.test", "--acme-url", i.URL + wfe.DirectoryPath, "--acme-root", trustFile}
	own := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.Certificate().Raw})
	return i, errors.Join(err, os.WriteFile(trustFile, own, 0o644))
}
