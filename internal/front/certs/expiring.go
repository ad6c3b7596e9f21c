package certs

import (
	"crypto/x509"
	"sync"
	"time"
)

const (
	// renewalTime is ample for the renewal that a handshake sets off.
	renewalTime = 10 * time.Minute
	// servedLately is how long a certificate counts after its last handshake.
	servedLately = time.Hour
)

// isExpiring holds for the last sixth of a certificate's life, or two weeks at most. A renewal is due at a third.
func isExpiring(leaf *x509.Certificate, now time.Time) bool {
	return leaf.NotAfter.Sub(now) < min(leaf.NotAfter.Sub(leaf.NotBefore)/6, 14*24*time.Hour)
}

// overdue has the issued certificates that handshakes have got although they are expiring.
type overdue struct {
	mu     sync.Mutex
	served map[string]servings // by signature
}

type servings struct{ first, last time.Time }

func (o *overdue) note(leaf *x509.Certificate, now time.Time) {
	if leaf == nil || !isExpiring(leaf, now) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	s, known := o.served[string(leaf.Signature)]
	if !known {
		o.countLocked(now)
		s.first = now
	}
	o.served[string(leaf.Signature)] = servings{s.first, now}
}

// countLocked leaves out one that was seldom asked for, and may have been renewed at once. It forgets those of long ago.
func (o *overdue) countLocked(now time.Time) (count int) {
	if o.served == nil {
		o.served = map[string]servings{}
	}
	for signature, s := range o.served {
		if now.Sub(s.last) > 24*servedLately {
			delete(o.served, signature)
		} else if s.last.Sub(s.first) > renewalTime && now.Sub(s.last) < servedLately {
			count++
		}
	}
	return count
}

// Expiring counts the certificates that should have been renewed: the operator's, and issued ones that are still served. The source may be nil.
func (s *Source) Expiring() (count int) {
	if s == nil {
		return 0
	}
	for _, own := range s.owned() {
		if isExpiring(own.Leaf, time.Now()) {
			count++
		}
	}
	s.overdue.mu.Lock()
	defer s.overdue.mu.Unlock()
	return count + s.overdue.countLocked(time.Now())
}
