package certs

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap"

	"tidewell/internal/cluster/directory"
)

// dyingDirectory takes so many more changes to files, and then none.
type dyingDirectory struct {
	values      map[string][]byte
	changesLeft int
}

func (d *dyingDirectory) Get(_ context.Context, key string) (directory.Entry, error) {
	if value, ok := d.values[key]; ok {
		return directory.Entry{Key: key, Value: value}, nil
	}
	return directory.Entry{}, directory.ErrNotFound
}

func (d *dyingDirectory) Put(_ context.Context, key string, value []byte, _ uint64) (uint64, error) {
	return 1, d.change(key, func() { d.values[key] = value })
}

func (d *dyingDirectory) Delete(_ context.Context, key string, _ uint64) error {
	return d.change(key, func() { delete(d.values, key) })
}

func (d *dyingDirectory) change(key string, apply func()) error {
	if strings.HasPrefix(key, filePrefix+sitePrefix) {
		if d.changesLeft--; d.changesLeft < 0 {
			return errors.New("the node has died")
		}
	}
	apply()
	return nil
}

func (*dyingDirectory) Walk(context.Context, string, func(directory.Entry) error) error { return nil }

// issuer signs whatever it is asked to.
type issuer struct{}

func (issuer) IssuerKey() string { return "test" }

func (issuer) Issue(_ context.Context, request *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	_, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: request.DNSNames, NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 3, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, request.PublicKey, key)
	return &certmagic.IssuedCertificate{Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})}, err
}

const domain, plenty = "shop.test", 100

// newNode returns a node's certmagic, with nothing in its memory.
func newNode(t *testing.T, dir entries) (magic *certmagic.Config) {
	cache := certmagic.NewCache(certmagic.CacheOptions{
		Logger: zap.NewNop(), GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return magic, nil },
	})
	t.Cleanup(cache.Stop)
	return certmagic.New(cache, certmagic.Config{
		Storage: &storage{directory: dir}, Logger: zap.NewNop(), Issuers: []certmagic.Issuer{issuer{}}, OCSP: certmagic.OCSPConfig{DisableStapling: true},
	})
}

func TestRenewalsThatDieAtAnyStepLeaveAWorkingPair(t *testing.T) {
	for steps, finished := 0, false; !finished; steps++ {
		dir := &dyingDirectory{values: map[string][]byte{}, changesLeft: plenty}
		require.NoError(t, newNode(t, dir).ObtainCertSync(t.Context(), domain))
		for range 3 {
			dir.changesLeft = steps
			finished = newNode(t, dir).RenewCertSync(t.Context(), domain, true) == nil
			_, err := newNode(t, dir).CacheManagedCertificate(t.Context(), domain)
			require.NoError(t, err, "after %d steps", steps)
		}
		require.Less(t, steps, plenty)
	}
}

func TestAKeyThatDoesNotFitIsReplaced(t *testing.T) {
	dir := &dyingDirectory{values: map[string][]byte{}, changesLeft: plenty}
	for _, name := range []string{domain, "other.test"} {
		require.NoError(t, newNode(t, dir).ObtainCertSync(t.Context(), name))
	}
	keyOf := func(name string) string { return filePrefix + certmagic.StorageKeys.SitePrivateKey("test", name) }
	dir.values[keyOf(domain)] = dir.values[keyOf("other.test")]

	require.NoError(t, newNode(t, dir).ManageSync(t.Context(), []string{domain}))
	_, err := newNode(t, dir).CacheManagedCertificate(t.Context(), domain)
	require.NoError(t, err)
}

// splitDirectory has no quorum for the keys that end in down.
type splitDirectory struct {
	dyingDirectory
	down     string
	readable bool // it fails only after the reads
}

var errNoQuorum = errors.New("no quorum")

func (d *splitDirectory) Get(ctx context.Context, key string) (directory.Entry, error) {
	if strings.HasSuffix(key, d.down) && !d.readable {
		return directory.Entry{}, errNoQuorum
	}
	return d.dyingDirectory.Get(ctx, key)
}

func (d *splitDirectory) Put(ctx context.Context, key string, value []byte, version uint64) (uint64, error) {
	if strings.HasSuffix(key, d.down) {
		return 0, errNoQuorum
	}
	return d.dyingDirectory.Put(ctx, key, value, version)
}

type countingIssuer struct {
	issuer
	orders int
}

func (i *countingIssuer) Issue(ctx context.Context, request *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	i.orders++
	return i.issuer.Issue(ctx, request)
}

func TestAnOutageOfOneShardCostsNeitherAnOrderNorTheCertificate(t *testing.T) {
	for _, down := range []string{keySuffix, previousSuffix, certSuffix, ".json"} {
		dir := &splitDirectory{dyingDirectory: dyingDirectory{values: map[string][]byte{}, changesLeft: plenty}, down: "none"}
		node, counted := newNode(t, dir), &countingIssuer{}
		require.NoError(t, node.ObtainCertSync(t.Context(), domain))
		node.Issuers, node.OnEvent = []certmagic.Issuer{counted}, node.Storage.(*storage).beforeOrder(counted)

		dir.down = down
		require.NoError(t, node.ObtainCertSync(t.Context(), domain), down)
		require.Error(t, node.RenewCertSync(t.Context(), domain, true), down)
		require.Zero(t, counted.orders, down)

		dir.readable = true
		require.Error(t, node.RenewCertSync(t.Context(), domain, true), down)
		dir.down = "none"
		_, err := newNode(t, dir).CacheManagedCertificate(t.Context(), domain)
		require.NoError(t, err, down)
	}
}

func TestACompromisedKeyIsDeleted(t *testing.T) {
	store := &storage{directory: &dyingDirectory{values: map[string][]byte{}, changesLeft: plenty}}
	key := certmagic.StorageKeys.SitePrivateKey("test", domain)
	for _, name := range []string{key, key + compromisedSuffix} {
		require.NoError(t, store.Store(t.Context(), name, []byte("secret")))
	}
	require.NoError(t, store.Delete(t.Context(), key))
	_, err := store.read(t.Context(), key)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
