package reference

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// That the apps agree with this package is shown by test/bench.
func TestCheckNoticesEachWrongPart(t *testing.T) {
	d := Data{Size: Size{HeapMB: 2, DBMB: 1, CacheMB: 1}, Seed: "seed"}
	v := d.DrawUnseen(rand.New(rand.NewPCG(1, 2)), 3)
	answerOf := func(d Data) Answer {
		return Answer{Heap: d.digest("heap", d.heapRecords(v)...), Row: d.digest("db", v.row), Cache: d.digest("cache", v.key)}
	}
	right, other := answerOf(d), answerOf(Data{Size: d.Size, Seed: "another stack's"})
	require.NoError(t, d.Check(v, right, false))
	sweep := v
	sweep.Sweep = Read
	require.ErrorContains(t, d.Check(sweep, right, false), "sum")
	require.Error(t, Data{Size: d.Size, Seed: d.Seed, Kind: Kind{Heap: "text"}}.Check(v, right, false))
	require.NoError(t, d.Check(v, Answer{Heap: right.Heap, Row: right.Row}, true))
	require.Error(t, d.Check(v, Answer{Heap: right.Heap, Row: right.Row}, false))
	require.Error(t, d.Check(v, Answer{Heap: other.Heap, Row: right.Row, Cache: right.Cache}, true))
	require.Error(t, d.Check(v, Answer{Heap: right.Heap, Row: other.Row, Cache: right.Cache}, true))
	require.Error(t, d.Check(v, Answer{Heap: right.Heap, Row: right.Row, Cache: other.Cache}, true))
}
