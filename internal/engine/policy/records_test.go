package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// quickDisk makes a stream of a whole heap look as cheap as some hundred faults.
var quickDisk = pace.Prices{Fault: 300 * time.Microsecond, Request: 150 * time.Microsecond, MB: 200 * time.Microsecond}

// onRecords has one burst fault on scattered pages that do not pack. It returns how many of the faults
// got a window, and the one at which a stream was advised, or zero.
func onRecords(faults, over, lacking, waiting int) (windows, streamedAt int) {
	f := Forecast{Layers: sparseSkeleton{}}
	for i, n := range scattered(faults, over/32) {
		position := n*32 + 8
		advice := f.Fault(0, uint64(position), position, lacking, PricesAt(quickDisk, waiting, true))
		if advice.Rest == Now {
			return windows, i + 1
		} else if advice.Window.Size() > 0 {
			windows++
		}
	}
	return windows, 0
}

func TestAPageLoadsRecordsInALargeHeapBringNothingElse(t *testing.T) {
	const pageLoad, heap = 1200, 2 * largePages
	windows, streamedAt := onRecords(pageLoad, heap, heap, 6)
	require.Zero(t, windows)
	require.Zero(t, streamedAt)

	_, streamedAt = onRecords(pageLoad, largePages, largePages, 6)
	require.Positive(t, streamedAt, "a small heap is still streamed")
	_, streamedAt = onRecords(pageLoad, heap, heap, 10*pageLoadRequests)
	require.Positive(t, streamedAt, "and so is a large one for a crowd")
}

func TestRecordsBeyondAPageLoadCountFromTheFirst(t *testing.T) {
	const heap = 2 * largePages
	_, streamedAt := onRecords(2*ownFaults, heap, heap, 1)
	require.Equal(t, ownFaults, streamedAt)
}

func TestAFullDiskGivesRecordsWindowsOnlyIfItIsCapped(t *testing.T) {
	window := func(capped bool, lacking int) int {
		full := pace.Prices{Fault: 2 * time.Millisecond, Request: 50 * time.Microsecond, MB: time.Millisecond, Capped: capped}
		f := Forecast{Layers: sparseSkeleton{}}
		return f.Fault(0, 40, 40, lacking, PricesAt(full, 6, true)).Window.Size()
	}
	require.Zero(t, window(false, 2*largePages))
	require.Equal(t, freePages, window(true, 2*largePages))
	require.Equal(t, freePages, window(false, largePages), "in a small heap it may well hold the next")
}

func TestAPageLoadMayHaveMoreRecordsUntilAQueueFormsBehindIt(t *testing.T) {
	const heap, faultTime = 2 * largePages, 200 * time.Microsecond
	streamedAt := func(waitingAt func(fault int) int) int {
		f := Forecast{Layers: sparseSkeleton{}}
		for i, n := range scattered(heap/32, heap/32) {
			position := n*32 + 8
			if f.Fault(time.Duration(i)*faultTime, uint64(position), position, heap, PricesAt(quickDisk, waitingAt(i), true)).Rest == Now {
				return i + 1
			}
		}
		return 0
	}
	steps := func(waitingFrom map[int]int) func(int) int {
		waiting := 0
		return func(fault int) int {
			if now, changes := waitingFrom[fault]; changes {
				waiting = now
			}
			return waiting
		}
	}
	require.Equal(t, 6*ownFaultsEach, streamedAt(steps(map[int]int{600: 2, 700: 6, 2000: 3})), "six came together, after the timers")
	require.Equal(t, 2201, streamedAt(steps(map[int]int{0: 6, 2000: 1, 2200: 2})), "another came later")
	require.Equal(t, ownFaults, streamedAt(steps(map[int]int{0: 1, 600: 3, 1200: 6})), "they came one by one")
}

func TestThickRecordsBuyTheirPartOfALargeHeapAndThinOnesNothing(t *testing.T) {
	const part = heapPages / 8
	onPart := func(touches int, node pace.Prices) (o outcome) {
		f, bought := Forecast{Layers: sparseSkeleton{}}, make([]bool, heapPages)
		for _, position := range scattered(touches, part) {
			if bought[position] || f.Layers.IsPacked(position) {
				continue
			}
			o.faults++
			data := f.Fault(0, uint64(position), position, heapPages, PricesAt(node, 1, true)).Data
			for i := data.Start; i < data.End; i++ {
				if !bought[i] {
					bought[i], o.installed = true, o.installed+1
				}
			}
		}
		return o
	}
	node := pace.Prices{Fault: 100 * time.Microsecond, Request: 40 * time.Microsecond, MB: 600 * time.Microsecond}
	thick := onPart(4000, node)
	require.Less(t, thick.faults, 1000)
	require.LessOrEqual(t, thick.installed, part)
	require.Less(t, onPart(250, node).installed, part/32)
	node.Capped = true
	require.Zero(t, onPart(4000, node).installed)
}
