package pager

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func FuzzLayout(f *testing.F) {
	seed, err := cbor.Marshal(layout{Version: layoutVersion, ObjectBytes: []int64{pageSize}, Spaces: []spaceLayout{{
		Mappings: []mapping{{Pages: onePage(7)}}, Wiped: []pageRange{onePage(9)}, Gaps: gapList{between(20, 30)},
	}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		l, err := decodeLayout(b, 2)
		if err != nil {
			return
		}
		for _, s := range l.Spaces {
			s.Gaps.without(between(22, 25))
			for _, m := range s.Mappings {
				require.Less(t, m.Object, len(l.ObjectBytes))
			}
		}
	})
}
