package stack

import (
	"tidewell/internal/format"
	"tidewell/internal/stack/ledger"
)

// hasCacheVolume reports whether every replica can keep a third volume.
func (s *session) hasCacheVolume() bool {
	<-s.claimed
	return s.claimErr == nil && s.tenure.Level() >= format.Five
}

func (s *session) recordCache(durable bool) error {
	return s.tenure.Commit(ledger.Record{Kind: ledger.KindCache, DurableCache: durable})
}
