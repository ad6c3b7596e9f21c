package peer

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
	"time"
)

// MinKeyBytes is the length of the shortest cluster key.
const MinKeyBytes = 16

// noExpiry is X.509's date for that. TLS resumes no session with a certificate that has expired.
var noExpiry = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

var errOtherKey = errors.New("it has a different cluster key")

// keys is the one key pair that every node derives from the cluster key. Each end
// of a connection proves that it holds the private half. No date is checked, so
// a wrong clock never cuts a node off.
type keys struct {
	public      ed25519.PublicKey
	certificate tls.Certificate
	// Any node takes any node's ticket, so all but a node's first handshake go without signatures.
	ticketKey [32]byte
	ticket    lastTicket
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
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: noExpiry}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, fmt.Errorf("make peer certificate: %w", err)
	}
	ticketKey, err := hkdf.Key(sha256.New, clusterKey, nil, "tidewell peer tickets", 32)
	if err != nil {
		return nil, fmt.Errorf("derive ticket key: %w", err)
	}
	return &keys{public: public, certificate: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, ticketKey: [32]byte(ticketKey)}, nil
}

// lastTicket is a session cache that has one ticket for all servers.
type lastTicket struct {
	atomic.Pointer[tls.ClientSessionState]
}

func (t *lastTicket) Get(string) (*tls.ClientSessionState, bool) {
	session := t.Load()
	return session, session != nil
}

func (t *lastTicket) Put(_ string, session *tls.ClientSessionState) { t.Store(session) }

// config returns TLS settings for either end of the connection that h asks for.
func (k *keys) config(h hello, protocols ...string) *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		Certificates:                []tls.Certificate{k.certificate},
		NextProtos:                  protocols,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      h.service != "", // an unread ticket would make an idle stream look spoken on
		ClientSessionCache:          &k.ticket,
		ServerName:                  "peer", // the cache needs a name
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // no chain to walk: VerifyConnection pins the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !k.public.Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherKey
			}
			return nil
		},
	}
	config.SetSessionTicketKeys([][32]byte{k.ticketKey})
	return config
}
