// Package certs provides the certificates for HTTPS: the operator's own, and those
// that an ACME server issues for a host name on its first handshake. Issued
// certificates and challenges live in the directory, so any node serves any name.
package certs

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"golang.org/x/net/idna"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

const challengeProtocol = "acme-tls/1"

// Config is the node's flags for certificates.
type Config struct {
	TLSCert   []string `name:"tls-cert" type:"path" placeholder:"FILE" help:"Your own certificate chain, in PEM. Repeat for more."`
	TLSKey    []string `name:"tls-key" type:"path" placeholder:"FILE" help:"The key of each --tls-cert, in the same order."`
	ACMEEmail string   `name:"acme-email" help:"Get other certificates by ACME under this address, agreeing to the issuer's terms."`
	ACMEURL   string   `name:"acme-url" help:"The issuer's ACME directory. Default: Let's Encrypt."`
	ACMERoot  string   `name:"acme-root" type:"path" placeholder:"FILE" help:"Certificates to trust for --acme-url, in PEM."`
}

// Source picks the certificate for each handshake.
type Source struct {
	config  Config
	roots   *x509.CertPool
	copies  copies
	overdue overdue
	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	joined  chan struct{} // closed by StartACME

	ownMu sync.RWMutex
	own   []tls.Certificate // replaced whole, never changed

	cache  *certmagic.Cache
	magic  *certmagic.Config
	issuer *certmagic.ACMEIssuer

	// fetch finds a certificate in memory or in the directory, or orders it. It is nil without ACME.
	fetch   func(context.Context, *tls.ClientHelloInfo) (*tls.Certificate, error)
	fetches singleflight.Group
	// hint reads a certificate that is not in memory from any copy of the directory. It returns nil if it has nothing to read.
	hint func(host string) <-chan singleflight.Result
}

// Load reads the files that config names. Copies of issued certificates go in copiesDir.
func Load(config Config, copiesDir string) (*Source, error) {
	if len(config.TLSCert) != len(config.TLSKey) {
		return nil, errors.New("give one --tls-key for each --tls-cert")
	}
	if len(config.TLSCert) == 0 && config.ACMEEmail == "" {
		return nil, errors.New("TLS needs certificates: add --acme-email, or --tls-cert and --tls-key")
	}
	s := &Source{config: config, copies: copies{dir: copiesDir}, joined: make(chan struct{})}
	files := make([]ownFiles, len(config.TLSCert))
	for i := range files {
		files[i] = ownFiles{cert: config.TLSCert[i], key: config.TLSKey[i]}
		pair, err := files[i].loadIfChanged()
		if err != nil {
			return nil, err
		}
		s.own = append(s.own, *pair)
	}
	if config.ACMERoot != "" {
		pem, err := os.ReadFile(config.ACMERoot)
		if s.roots = x509.NewCertPool(); !s.roots.AppendCertsFromPEM(pem) {
			return nil, errors.Join(fmt.Errorf("no certificate in --acme-root %s", config.ACMERoot), err)
		}
	}
	if s.ctx, s.stop = context.WithCancel(context.Background()); len(files) > 0 {
		go s.followOwn(s.ctx, files)
	}
	return s, nil
}

// StartACME turns on issuing, if it is configured, for the host names that appAt
// finds an app at. The ports are those on which this node already listens.
func (s *Source) StartACME(dir *directory.Directory, httpPort, httpsPort int, appAt func(ctx context.Context, host string) (name string, _ error)) {
	defer close(s.joined)
	if s.config.ACMEEmail == "" {
		return
	}
	go s.copies.prune()
	encoding := zap.NewProductionEncoderConfig()
	encoding.TimeKey, encoding.EncodeTime, encoding.EncodeLevel = slog.TimeKey, zapcore.RFC3339NanoTimeEncoder, zapcore.CapitalLevelEncoder
	logger := zap.New(zapcore.NewCore(zapcore.NewJSONEncoder(encoding), os.Stderr, zap.InfoLevel))
	s.cache = certmagic.NewCache(certmagic.CacheOptions{
		Capacity: 10_000, Logger: logger,
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return s.magic, nil },
	})
	store := &storage{directory: dir}
	served := func(ctx context.Context, host string) error {
		_, err := appAt(ctx, host)
		return err
	}
	s.magic = certmagic.New(s.cache, certmagic.Config{
		Storage: store, Logger: logger, OnDemand: &certmagic.OnDemandConfig{DecisionFunc: served},
	})
	url := cmp.Or(s.config.ACMEURL, certmagic.LetsEncryptProductionCA)
	s.issuer = certmagic.NewACMEIssuer(s.magic, certmagic.ACMEIssuer{
		CA: url, Email: s.config.ACMEEmail, Agreed: true, TrustedRoots: s.roots,
		AltHTTPPort: httpPort, AltTLSALPNPort: httpsPort, Logger: logger,
	})
	s.magic.Issuers = []certmagic.Issuer{s.issuer}
	ahead := &upkeep{
		store: store, issuer: s.issuer.IssuerKey(),
		needed: func(ctx context.Context, host string) error {
			if s.ownsCurrent(host) {
				return errors.New("the operator's certificate covers it")
			}
			return served(ctx, host)
		},
		renew: func(ctx context.Context, host string) error { return s.magic.RenewCertSync(ctx, host, false) },
	}
	stackAt := func(ctx context.Context, host string) (app.ID, error) {
		name, err := appAt(ctx, host)
		if err != nil {
			return "", err
		}
		entry, err := dir.Lookup(ctx, name)
		return entry.ID, err
	}
	s.magic.OnEvent = ahead.after(s.ctx, (&budget{directory: dir, appAt: stackAt}).after(store.beforeOrder(s.issuer)))
	go ahead.run(s.ctx, dir.Tend)
	s.hint = (&hints{directory: dir, cache: s.cache, issuer: s.issuer.IssuerKey()}).read
	s.fetch = s.magic.GetCertificateWithContext
}

// TLSConfig returns a server's configuration.
func (s *Source) TLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: s.certificate, NextProtos: []string{"h2", "http/1.1", "http/1.0", challengeProtocol}}
}

// StartingTLSConfig is for HTTP/1 on a node that has not joined its cluster, where issued certificates are kept.
func (s *Source) StartingTLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		return s.choose(hello, s.issuedWhileJoining)
	}}
}

func (s *Source) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.choose(hello, s.issued)
}

// choose prefers a valid one of the operator's to an issued one, and that to one that is out of date.
func (s *Source) choose(hello *tls.ClientHelloInfo, issued func(*tls.ClientHelloInfo) (*tls.Certificate, error)) (*tls.Certificate, error) {
	var outOfDate *tls.Certificate
	all := s.owned()
	for i := range all {
		own := &all[i]
		if hello.SupportsCertificate(own) != nil {
			continue
		}
		if now := time.Now(); now.After(own.Leaf.NotBefore) && now.Before(own.Leaf.NotAfter) {
			return own, nil
		}
		outOfDate = cmp.Or(outOfDate, own)
	}
	cert, err := issued(hello)
	if err == nil && cert != nil && !slices.Contains(hello.SupportedProtos, challengeProtocol) {
		s.overdue.note(cert.Leaf, time.Now())
	}
	if err != nil && outOfDate != nil {
		return outOfDate, nil
	}
	return cert, err
}

func (s *Source) ownsCurrent(host string) bool {
	return slices.ContainsFunc(s.owned(), func(own tls.Certificate) bool {
		return own.Leaf.VerifyHostname(host) == nil && time.Now().Before(own.Leaf.NotAfter)
	})
}

// CheckHost fails if the host would need an issued certificate and can get none. The source may be nil.
func (s *Source) CheckHost(host string) error {
	covers := func(own tls.Certificate) bool { return own.Leaf.VerifyHostname(host) == nil }
	if s == nil || s.config.ACMEEmail == "" || slices.ContainsFunc(s.owned(), covers) {
		return nil
	}
	if _, err := idna.Lookup.ToASCII(host); err != nil {
		return fmt.Errorf("no certificate can be issued for %s: choose a name whose third and fourth characters are not both hyphens", host)
	}
	return nil
}

// AnswerChallenges answers the ACME challenges of any node, and passes the rest to next.
func (s *Source) AnswerChallenges(next http.Handler) http.Handler {
	if s.issuer == nil {
		return next
	}
	return s.issuer.HTTPChallengeHandler(next)
}

// Close stops renewing certificates.
func (s *Source) Close() {
	s.stop()
	if s.cache != nil {
		s.cache.Stop()
	}
}
