package certs

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap"

	"tidewell/internal/cluster/directory"
)

func (d *dyingDirectory) Hint(ctx context.Context, key string) (directory.Entry, error) {
	return d.Get(ctx, key)
}

func TestANodeThatIsNewToANameNeedsNoQuorumAndAJoiningOneWaits(t *testing.T) {
	dir := &dyingDirectory{values: map[string][]byte{}, changesLeft: plenty}
	require.NoError(t, newNode(t, dir).ObtainCertSync(t.Context(), domain))
	dir.changesLeft = 2 // the key is set aside and replaced, and the certificate is not
	require.Error(t, newNode(t, dir).RenewCertSync(t.Context(), domain, true))

	cache := certmagic.NewCache(certmagic.CacheOptions{Logger: zap.NewNop(), GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return nil, nil }})
	t.Cleanup(cache.Stop)
	s := &Source{config: Config{ACMEEmail: "ops@example.test"}, copies: copies{dir: t.TempDir()}, joined: make(chan struct{})}
	s.fetch = func(context.Context, *tls.ClientHelloInfo) (*tls.Certificate, error) { return nil, errNoQuorum }
	s.hint = (&hints{directory: dir, cache: cache, issuer: "test"}).read
	starting := s.StartingTLSConfig()
	require.NoError(t, shakeHandsWith(t.Context(), &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		go close(s.joined)
		return starting.GetCertificate(hello)
	}}))
	require.Eventually(t, func() bool {
		_, err := loadCurrent(s.copies.path(domain))
		return err == nil
	}, time.Minute, time.Millisecond)
}

func TestRenewedFilesAreTakenUpOnceTheyFit(t *testing.T) {
	dir, keys := &dyingDirectory{values: map[string][]byte{}, changesLeft: plenty}, certmagic.StorageKeys
	for _, name := range []string{domain, "renewed.test"} {
		require.NoError(t, newNode(t, dir).ObtainCertSync(t.Context(), name))
	}
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	synctest.Test(t, func(t *testing.T) {
		write := func(path, key string) { require.NoError(t, os.WriteFile(path, dir.values[filePrefix+key], 0o600)) }
		write(certFile, keys.SiteCert("test", domain))
		write(keyFile, keys.SitePrivateKey("test", domain))
		s, err := Load(Config{TLSCert: []string{certFile}, TLSKey: []string{keyFile}}, t.TempDir())
		require.NoError(t, err)
		defer s.Close()
		soonServed := func() string {
			time.Sleep(rereadGap)
			synctest.Wait()
			return s.owned()[0].Leaf.DNSNames[0]
		}
		write(certFile, keys.SiteCert("test", "renewed.test"))
		require.Equal(t, domain, soonServed())
		write(keyFile, keys.SitePrivateKey("test", "renewed.test"))
		require.Equal(t, "renewed.test", soonServed())
	})
}
