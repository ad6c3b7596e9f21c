package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/format"
	"tidewell/internal/stack/usage"
)

func TestUsageIsFencedAndNeverCountedTwice(t *testing.T) {
	var s State
	apply := func(r Record) Verdict {
		r.Level = format.Seven
		encoded, err := r.Encode()
		require.NoError(t, err)
		r, err = Decode(encoded)
		require.NoError(t, err)
		return s.Apply(s.Applied+1, r)
	}
	claim := func() uint64 {
		require.Equal(t, Accepted, apply(Record{Kind: KindActivate, Activate: Activation{Owner: 1, Revision: s.Revision, Nonce: s.Applied}}))
		return s.Epoch
	}
	soFar := func(requests int64) usage.Report {
		return usage.Report{Unix: 1e9, Amounts: usage.Amounts{usage.Requests: requests}}
	}
	total := func() int64 { return s.Usage.Total(usage.Window{}, time.Now()).Requests }

	first := claim()
	for _, requests := range []int64{5, 5, 9, 7} {
		apply(Record{Kind: KindUsage, Epoch: first, Usage: soFar(requests)})
	}
	assert.EqualValues(t, 9, total())
	assert.Equal(t, []uint64{first, 0}, []uint64{s.Revision, s.Seq}, "a report outdates no claim, and is in no sequence")

	second := claim()
	assert.Equal(t, Fenced, apply(Record{Kind: KindUsage, Epoch: first, Usage: soFar(100)}))
	apply(Record{Kind: KindUsage, Epoch: second, Usage: soFar(1)})
	seal := Record{Kind: KindSeal, Epoch: second, Seq: 1, Usage: soFar(3)}
	assert.Equal(t, []Verdict{Accepted, Duplicate}, []Verdict{apply(seal), apply(seal)})
	assert.Equal(t, Fenced, apply(Record{Kind: KindUsage, Epoch: second, Usage: soFar(2)}))
	assert.EqualValues(t, 12, total())

	site := Record{Kind: KindUsage, Usage: soFar(10)}
	assert.Equal(t, Refused, apply(site))
	site.Usage.Sender = usage.Sender{Outbox: 7, Number: 1}
	assert.Equal(t, []Verdict{Accepted, Duplicate}, []Verdict{apply(site), apply(site)})
	assert.EqualValues(t, 22, total())
}
