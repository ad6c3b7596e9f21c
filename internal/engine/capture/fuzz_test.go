package capture

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A tenant chooses the names of its mappings.
func FuzzMapping(f *testing.F) {
	f.Add(uint64(0x7f00_0000_0000), uint32(3), "/data/a b (deleted)", uint32(8))
	f.Add(uint64(0), uint32(0), "VmFlags: rd", uint32(0))
	f.Fuzz(func(t *testing.T, start uint64, sizeBytes uint32, name string, touchedKB uint32) {
		_, _ = parseMapping(name, nil)
		new(mapping).parseDetail([]byte(name))

		end := start + uint64(sizeBytes)
		m, err := parseMapping(fmt.Sprintf("%08x-%08x rw-s 00000000 00:01 7    %s", start, end, name), nil)
		require.NoError(t, err)
		m.parseDetail(fmt.Appendf(nil, "Referenced:     %8d kB", touchedKB))
		require.Equal(t, [4]uint64{start, end, 7, uint64(touchedKB) << 10}, [4]uint64{m.Start, m.End, m.inode, m.touchedBytes})
		require.Equal(t, strings.TrimLeft(name, " "), m.name)
	})
}

// Only an area is mended, so no cut may lie outside it. Each four bytes are a piece: gap, size, scale and use.
func FuzzCuts(f *testing.F) {
	f.Add(uint32(1), int16(maxPieces), []byte{0, 200, 0, 9, 3, 1, 20, 128})
	f.Add(uint32(511), int16(-1), []byte{0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, firstPage uint32, room int16, pieces []byte) {
		a := openArea{area: &mapping{}}
		a.area.Start = uint64(firstPage) * pageBytes
		a.area.End = a.area.Start
		for b := range slices.Chunk(pieces[:len(pieces)&^3], 4) {
			pages := (uint64(b[1]) + 1) << (b[2] % 24)
			piece := mapping{touchedBytes: min(uint64(b[3])+1, pages) * pageBytes, hugeBytes: uint64(b[3]/128) * hugePageBytes}
			piece.Start = a.area.End + uint64(b[0])*pageBytes
			piece.End = piece.Start + pages*pageBytes
			a.pieces, a.area.End = append(a.pieces, piece), piece.End
		}
		require.LessOrEqual(t, a.planCuts(int(room)), max(int(room), 0)+3)
		require.True(t, slices.IsSorted(a.cuts))
		require.Equal(t, [2]uint64{a.area.Start, a.area.End}, [2]uint64{a.cuts[0], a.cuts[len(a.cuts)-1]})
		require.False(t, slices.ContainsFunc(a.cuts, func(at uint64) bool { return at%pageBytes != 0 }))
	})
}
