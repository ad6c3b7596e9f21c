package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// sparseSkeleton has one page that packs in every 32.
type sparseSkeleton struct{}

func (sparseSkeleton) IsPacked(position int) bool { return position%32 == 0 }

func (sparseSkeleton) SkeletonIn(start, end int) (pages, diskPages int) {
	return (end - start) / 32, (end - start) / 2
}

func TestFaultsOnTheSkeletonBuyThatOfTheirPartAndNoData(t *testing.T) {
	const part = heapPages / 8
	f, bought := Forecast{Layers: sparseSkeleton{}}, make([]bool, heapPages)
	faults := 0
	for _, n := range scattered(300, part/32) {
		if position := n * 32; !bought[position] {
			faults++
			advice := f.Fault(0, uint64(position), position, heapPages, fastDisk)
			require.Zero(t, advice.Window.Size())
			require.LessOrEqual(t, advice.Skeleton.End, part)
			for i := advice.Skeleton.Start; i < advice.Skeleton.End; i++ {
				bought[i] = true
			}
		}
	}
	require.Less(t, faults, 100)
}

func TestChunksThatAreWorkedThroughComeAtTheirFirstFault(t *testing.T) {
	const chunks = 100
	var touches []int
	for _, chunk := range scattered(chunks, heapPages/64) {
		for _, page := range []int{15, 14, 13, 31, 30, 29, 47, 46, 45, 63, 62, 61} {
			touches = append(touches, chunk*64+page)
		}
	}
	require.Less(t, follow(fastDisk, time.Millisecond, touches).faults, 3*chunks/2)
	after := follow(fastDisk, time.Millisecond, append(touches, scattered(200, heapPages)...))
	require.Less(t, after.installed, (chunks+2*mostTrusted)*64, "the trust ends")
}

// gatheredSkeleton is a sixteenth of the pages, in runs of 256.
type gatheredSkeleton struct{}

func (gatheredSkeleton) IsPacked(position int) bool { return position%4096 < 256 }

func (gatheredSkeleton) SkeletonIn(start, end int) (pages, diskPages int) {
	pages = max((end-start)/16, 256)
	return pages, pages / 3
}

// onSkeleton touches pages all over the skeleton of 1 GB, and returns how many faulted and how many were bought.
func onSkeleton(touches int, prices Prices) (o outcome) {
	f, bought := Forecast{Layers: gatheredSkeleton{}}, make([]bool, heapPages)
	for _, n := range scattered(touches, heapPages/16) {
		if position := n/256*4096 + n%256; !bought[position] {
			o.faults++
			advice := f.Fault(0, uint64(n*16), position, heapPages, prices)
			for i := advice.Skeleton.Start; i < advice.Skeleton.End; i++ {
				if !bought[i] && f.Layers.IsPacked(i) {
					bought[i], o.installed = true, o.installed+1
				}
			}
		}
	}
	return o
}

func TestAPageLoadSoonBuysASkeletonThatOneRequestDoesWithout(t *testing.T) {
	node := pace.Prices{Fault: 100 * time.Microsecond, Request: 25 * time.Microsecond, MB: 300 * time.Microsecond}
	require.Less(t, onSkeleton(1200, PricesAt(node, 6, true)).faults, 75)
	require.Zero(t, onSkeleton(64, PricesAt(node, 1, true)).installed)
	require.Positive(t, onSkeleton(64, PricesAt(node, 6, true)).installed)
	require.Zero(t, onSkeleton(64, PricesAt(node, 6, true).Among(6)).installed, "each worker has one of them")
	node.Pressure = 1
	require.Zero(t, onSkeleton(64, PricesAt(node, 6, true)).installed, "no processor is free to spare the faults")
}

func TestACappedDiskIsAskedForWholeWindowsOfASmallSkeleton(t *testing.T) {
	window := func(capped bool, position, lacking int) int {
		node := pace.Prices{Fault: 150 * time.Microsecond, Request: 150 * time.Microsecond, MB: 2 * time.Millisecond, Capped: capped}
		f := Forecast{Layers: sparseSkeleton{}}
		return f.Fault(0, uint64(position), position, lacking, PricesAt(node, 1, true)).Window.Size()
	}
	const capped, good, packed, raw = true, false, 640, 641
	require.Equal(t, 64, window(capped, packed, largePages))
	require.Zero(t, window(good, packed, largePages))
	require.Zero(t, window(capped, raw, largePages), "those take the bytes of three requests")
	require.Zero(t, window(capped, packed, heapPages), "a large heap's neighbours there are strangers")
}
