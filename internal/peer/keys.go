package peer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// MinKeyBytes is the length of the shortest cluster key.
const MinKeyBytes = 16

var errOtherKey = errors.New("it has a different cluster key")

// keys is the one key pair that every node derives from the cluster key. Each end
// of a connection proves that it holds the private half. No date is checked, so
// a wrong clock never cuts a node off.
type keys struct {
	public      ed25519.PublicKey
	certificate tls.Certificate
	early       cipher.AEAD // seals early messages
}

func deriveKeys(clusterKey []byte) (*keys, error) {
	if len(clusterKey) < MinKeyBytes {
		return nil, fmt.Errorf("the cluster key has %d bytes: use at least %d, from a random source", len(clusterKey), MinKeyBytes)
	}
	seed, err := hkdf.Key(sha256.New, clusterKey, nil, "tidewell peer key", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive peer key: %w", err)
	}
	private := ed25519.NewKeyFromSeed(seed)
	public := private.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, fmt.Errorf("make peer certificate: %w", err)
	}
	early, err := deriveSeal(clusterKey)
	if err != nil {
		return nil, fmt.Errorf("derive the key for early messages: %w", err)
	}
	return &keys{public, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, early}, nil
}

func deriveSeal(clusterKey []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, clusterKey, nil, "tidewell early message", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// keyPrefix begins the fingerprints that a dialler offers among its protocols. Earlier releases pass them over.
const keyPrefix = "key/"

func (k *keys) fingerprint() string { return hex.EncodeToString(k.public[:4]) }

// keyring is a node's key and, while the cluster changes it, the next. Two nodes talk if they have one in common.
type keyring []*keys

func newKeyring(key, next []byte) (ring keyring, _ error) {
	for i, clusterKey := range [][]byte{key, next} {
		if i == 0 || clusterKey != nil {
			derived, err := deriveKeys(clusterKey)
			if err != nil {
				return nil, err
			}
			ring = append(ring, derived)
		}
	}
	return ring, nil
}

// Fingerprints names this node's key, and its next one if it has one.
func (t *Transport) Fingerprints() (key, next string) {
	if len(t.keys) > 1 {
		next = t.keys[1].fingerprint()
	}
	return t.keys[0].fingerprint(), next
}

// choose returns the key that the listener shows to a dialler.
func (ring keyring) choose(offered []string) *keys {
	return ring[max(0, slices.IndexFunc(ring, func(k *keys) bool { return slices.Contains(offered, keyPrefix+k.fingerprint()) }))]
}

// dialConfig answers with the key that the listener has shown, which TLS 1.3 checks first.
func (ring keyring) dialConfig(protocols []string) *tls.Config {
	for _, k := range ring {
		protocols = append(protocols, keyPrefix+k.fingerprint())
	}
	config, shown := ring[0].config(protocols...), ring[0]
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &shown.certificate, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		shown = ring[max(0, slices.IndexFunc(ring, func(k *keys) bool { return k.verify(state) == nil }))]
		return shown.verify(state)
	}
	return config
}

func (k *keys) verify(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 || !k.public.Equal(state.PeerCertificates[0].PublicKey) {
		return errOtherKey
	}
	return nil
}

// config returns TLS settings for either end.
func (k *keys) config(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		Certificates:                []tls.Certificate{k.certificate},
		NextProtos:                  protocols,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // no chain to walk: VerifyConnection pins the key
		VerifyConnection:            k.verify,
	}
}
