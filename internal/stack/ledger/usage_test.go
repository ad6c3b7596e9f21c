package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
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

func TestPeekUsageReadsTheStatesOwnKeys(t *testing.T) {
	want := State{Applied: 1, Epoch: 2, Open: true, Destroyed: true, Level: format.Seven, DataBytes: 3, DBBytes: 4, CacheBytes: 5, Usage: usage.Book{UsedUnix: 6}}
	stored, dir := want, t.TempDir()
	stored.Revision = 9
	require.NoError(t, writeState(dir, stateFile, stored))
	got, err := new(Set).PeekUsage(dir)
	require.NoError(t, err)
	assert.Equal(t, want, got.State)
}

// The app has ten releases with twenty variables each, and has been busy for two years.
func BenchmarkRankingAnOldApp(b *testing.B) {
	s, now, dir := State{Level: format.Seven}, time.Now(), b.TempDir()
	for version := range KeptReleases {
		s.Releases = append(s.Releases, app.Release{Version: version + 1, Env: map[string]string{}})
		for i := range 20 {
			s.Releases[version].Env[fmt.Sprint("KEY_", i)] = strings.Repeat("v", 40)
		}
	}
	for at := now.AddDate(-2, 0, 0); at.Before(now); at = at.Add(time.Hour) {
		s.Usage.Epoch = usage.Amounts{}
		s.Usage.Enter(usage.Report{Unix: at.Unix(), PeakMemoryBytes: 1 << 30, DiskBytes: 1 << 30, Amounts: usage.Amounts{3e5, 1e7, 1e8, 3, 1e3, 1, 1, 1e6, 1e7}})
	}
	require.NoError(b, writeState(dir, stateFile, s))
	for b.Loop() {
		hint, _ := new(Set).PeekUsage(dir)
		hint.Usage.Total(usage.Window{Since: now.Add(-time.Hour)}, now)
	}
}
