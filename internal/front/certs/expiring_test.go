package certs

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyACertificateThatIsNotRenewedCountsAsExpiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		with := func(left time.Duration) *x509.Certificate {
			return &x509.Certificate{NotBefore: time.Now().Add(left - 90*day), NotAfter: time.Now().Add(left), Signature: []byte(left.String())}
		}
		s := &Source{own: []tls.Certificate{{Leaf: with(20 * day)}, {Leaf: with(10 * day)}}}
		assert.Equal(t, 1, s.Expiring())

		fresh, renewedAtOnce, stuck := with(20*day), with(5*day), with(6*day)
		s.overdue.note(renewedAtOnce, time.Now())
		for range 2 {
			s.overdue.note(fresh, time.Now())
			s.overdue.note(stuck, time.Now())
			time.Sleep(2 * renewalTime)
		}
		assert.Equal(t, 2, s.Expiring())
		time.Sleep(servedLately)
		assert.Equal(t, 1, s.Expiring())
	})
}
