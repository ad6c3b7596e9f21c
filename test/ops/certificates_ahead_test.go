package ops

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/wfe"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestASleepersCertificateIsRenewedWithoutAVisitor(t *testing.T) {
	const lifeSeconds = 18
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	c.Tidewell("domains", "add", "shop", "shop.test")
	secure := freeAddrs(t, 3)
	issuer, root := startPebbleWith(t, c.Nodes[0].HTTP, secure[0], ca.Profile{ValidityPeriod: lifeSeconds})
	issuersOwn, _ := ownCertificate(t, issuer)
	for i, n := range c.Nodes {
		n.Argv = append(n.Argv, "--https", secure[i], "--acme-email", "ops@shop.test", "--acme-url", issuer.URL+wfe.DirectoryPath, "--acme-root", issuersOwn)
	}
	c.Restart(c.Nodes...)
	trusted := x509.NewCertPool()
	trusted.AddCert(root)
	var first *x509.Certificate
	c.Eventually("a certificate is issued", func() bool {
		conn, err := tls.Dial("tcp", secure[1], &tls.Config{RootCAs: trusted, ServerName: "shop.test"})
		if err == nil {
			first = conn.ConnectionState().PeerCertificates[0]
			conn.Close()
		}
		return err == nil
	})
	c.Restart(c.Nodes...) // so that only the directory knows of it
	renewals := func() (count int) {
		for _, n := range c.Nodes {
			log, err := os.ReadFile(n.LogPath())
			require.NoError(t, err)
			count += strings.Count(string(log), "certificate renewed successfully")
		}
		return count
	}
	before, epoch := renewals(), c.Status("shop").Epoch
	c.Eventually("it has lapsed", func() bool { return time.Now().After(first.NotAfter) })
	c.Eventually("it has been renewed", func() bool { return renewals() > before })
	before = renewals()
	c.Eventually("so has its successor", func() bool { return renewals() > before })
	require.Equal(t, epoch, c.Status("shop").Epoch)

	issuer.Close()
	for _, addr := range secure {
		conn, err := tls.Dial("tcp", addr, &tls.Config{RootCAs: trusted, ServerName: "shop.test"})
		require.NoError(t, err)
		conn.Close()
	}
}
