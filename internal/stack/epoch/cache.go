package epoch

import (
	"tidewell/internal/format"
	"tidewell/internal/stack/ledger"
)

// hasCacheVolume reports whether every replica can keep a third volume.
func (e *Epoch) hasCacheVolume() bool {
	<-e.claimed
	return e.claimErr == nil && e.tenure.Level() >= format.Five
}

func (e *Epoch) recordCache(durable bool) error {
	return e.tenure.Commit(ledger.Record{Kind: ledger.KindCache, DurableCache: durable})
}
