package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var anyEntries = rapid.SliceOf(rapid.Custom(func(t *rapid.T) Entry {
	return Entry{
		Key:     rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "key"),
		Version: rapid.Uint64Range(0, 2).Draw(t, "version"),
		Value:   []byte{rapid.ByteRange(0, 2).Draw(t, "value")},
	}
}))

func TestOneComparisonMakesTablesEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ours, theirs := anyEntries.Draw(t, "ours"), anyEntries.Draw(t, "theirs")
		var a, b, direct Table
		a.Merge(ours)
		b.Merge(theirs)
		direct.Merge(rapid.Permutation(append(ours, theirs...)).Draw(t, "order"))

		entries, wanted := b.compare(a.hashes())
		a.Merge(entries)
		b.Merge(a.withHashes(wanted))
		for _, table := range []*Table{&a, &b} {
			require.ElementsMatch(t, direct.All(), table.All())
			require.Equal(t, direct.Digest(), table.Digest())
		}
	})
}
