package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/image"
	"tidewell/internal/known"
	"tidewell/internal/pace"
)

const heapPages = 1 << 18 // 1 GB

var (
	fastDisk = PricesAt(pace.Prices{Fault: 150 * time.Microsecond, Request: 25 * time.Microsecond, MB: 300 * time.Microsecond}, 1, true)
	slowDisk = PricesAt(pace.Prices{Fault: 20 * time.Millisecond, Request: 333 * time.Microsecond, MB: 4 * time.Millisecond}, 1, true)
)

// outcome counts what following the advice comes to, if that takes no time.
type outcome struct{ faults, installed int }

func follow(prices Prices, gap time.Duration, touches []int) (o outcome) {
	var f Forecast
	installed := make([]bool, heapPages)
	for _, position := range touches {
		if installed[position] {
			continue
		}
		o.faults++
		advice := f.Fault(time.Duration(o.faults)*gap, uint64(position), position, heapPages-o.installed, prices)
		if advice.Rest != NotYet {
			advice.Window = Range{0, heapPages}
		}
		for _, r := range []Range{Around(position, 1), advice.Window} {
			for i := r.Start; i < r.End; i++ {
				if !installed[i] {
					installed[i], o.installed = true, o.installed+1
				}
			}
		}
	}
	return o
}

func scattered(count, over int) []int { return rand.New(rand.NewPCG(1, 1)).Perm(over)[:count] }

func TestAFewScatteredFaultsReadLittleMoreThanTheirPages(t *testing.T) {
	o := follow(fastDisk, time.Millisecond, scattered(60, heapPages))
	require.Less(t, o.installed, 70)
}

func TestManyFaultsInAPartInstallThatPartAndNoMore(t *testing.T) {
	const part, touched = heapPages / 32, 700
	o := follow(fastDisk, time.Millisecond, scattered(touched, part))
	require.Less(t, o.faults, touched/3)
	known.Bug(t, "wake-target-missed", func(t known.T) { require.Less(t, o.faults, touched/4) })
	known.Bug(t, "wake-target-missed", func(t known.T) {
		const widePart = heapPages / 8
		wide := follow(fastDisk, time.Millisecond, scattered(touched, widePart))
		require.Less(t, wide.faults, touched/4, "each fault is a read")
		require.Less(t, wide.installed, widePart/4)
	})
	require.LessOrEqual(t, o.installed, part)
	require.Less(t, follow(fastDisk, time.Millisecond, scattered(touched, heapPages)).installed, 4*touched, "they are too far apart")

	dearBytes := PricesAt(pace.Prices{Fault: 150 * time.Microsecond, Request: 25 * time.Microsecond, MB: 10 * time.Millisecond}, 1, true)
	require.Less(t, follow(dearBytes, time.Millisecond, scattered(touched/4, part)).installed, follow(fastDisk, time.Millisecond, scattered(touched/4, part)).installed/2)
	require.Equal(t, touched, follow(fastDisk, 2*BurstPause, scattered(touched, part)).installed, "nobody waits long")
}

func TestGoingThroughTheHeapEndsInStreamingIt(t *testing.T) {
	inOrder, byChunk := make([]int, heapPages), make([]int, heapPages)
	chunks := scattered(heapPages/64, heapPages/64)
	for i := range inOrder {
		inOrder[i], byChunk[i] = i, chunks[i/64]*64+i%64
	}
	for name, touches := range map[string][]int{"in order": inOrder, "by chunk": byChunk, "at random": scattered(heapPages, heapPages)} {
		for _, prices := range []Prices{fastDisk, slowDisk} {
			o := follow(prices, time.Millisecond, touches)
			require.Less(t, o.faults, heapPages/50, name)
		}
	}
}

func TestALongChainIsStreamedThoughItsReadsMakePagesLookDear(t *testing.T) {
	prices := PricesAt(pace.Prices{Fault: 150 * time.Microsecond, Request: 130 * time.Microsecond, MB: 2 * time.Millisecond, StreamMB: 400 * time.Microsecond}, 1, true)
	require.Equal(t, heapPages, follow(prices, time.Millisecond, scattered(3000, heapPages)).installed)
	require.Less(t, follow(prices, time.Millisecond, scattered(1400, heapPages)).installed, heapPages/10, "a page load")
}

func TestAFullDiskIsAskedForMoreInEachRead(t *testing.T) {
	const touched = 60
	require.GreaterOrEqual(t, follow(slowDisk, time.Millisecond, scattered(touched, heapPages)).installed, touched*freePages)
}

func TestACrowdHasAllInstalledAfterFewFaults(t *testing.T) {
	node, touches := pace.Prices{Fault: 300 * time.Microsecond, Request: 50 * time.Microsecond, MB: time.Millisecond, Pressure: 0.5}, scattered(300, heapPages)
	require.Equal(t, heapPages, follow(PricesAt(node, 300, true), time.Millisecond, touches).installed)
	require.Less(t, follow(PricesAt(node, 300, true), time.Millisecond, touches[:30]).installed, 100, "its pages were mostly in")
	require.Less(t, follow(PricesAt(node, 6, true), time.Millisecond, touches).installed, 400)
}

func TestNoMoreIsInstalledAtOnceThanThereIsRoomFor(t *testing.T) {
	var f Forecast
	for position := range heapPages / 8 {
		advice := f.Fault(2*Settled, uint64(position), position, heapPages, PricesAt((*pace.Scheduler)(nil).Prices(), 1, false))
		require.LessOrEqual(t, advice.Window.Size(), 64)
		require.Equal(t, NotYet, advice.Rest)
	}
}

// tenant is a memory of 4,096 pages that goes through wakes.
type tenant struct {
	image.Memory
	isNoise bool
	wakes   int
	draws   *rand.Rand
}

func newTenant() *tenant {
	p := &tenant{draws: rand.New(rand.NewPCG(2, 2))}
	p.Add(0, 1, 4096)
	return p
}

// wake touches the pages [start, end) and some others, and returns how many faulted and how many were installed.
func (p *tenant) wake(start, end uint64, others ...uint64) (faults, installed int) {
	in, touched := map[uint64]bool{}, map[uint64]bool{}
	for _, h := range p.Hot {
		if TreatmentOf(h) != Held {
			in[h.Page] = true
		}
	}
	for page := start; page < end; page++ {
		others = append(others, page)
	}
	for _, page := range others {
		if !in[page] {
			touched[page] = true
		}
	}
	lesson := Lesson{Wakes: p.wakes, Touched: touched, Pending: func(page uint64) bool { return !in[page] && !touched[page] }, IsNoise: p.isNoise}
	if p.Hot = lesson.Learn(&p.Memory, &p.Memory, p.draws); !p.isNoise {
		p.wakes++
	}
	return len(touched), len(in)
}

func TestWhatEveryWakeTouchesIsKeptAndWhatEachDrawsIsNot(t *testing.T) {
	p := newTenant()
	for wake := range uint64(100) {
		faults, installed := p.wake(0, 1000, 1000+wake*20, 1005+wake*20, 1010+wake*20, 1015+wake*20)
		if wake > 0 {
			require.Less(t, faults, 60)
			require.Less(t, installed, 1050)
		}
	}
}

func TestAnOldSetGivesWayToANewOne(t *testing.T) {
	p := newTenant()
	for range 30 {
		p.wake(0, 1000)
	}
	p.wake(2000, 3000)
	p.wake(2000, 3000)
	faults, _ := p.wake(2000, 3000)
	require.Less(t, faults, 60)
	for range 60 {
		p.wake(2000, 3000)
	}
	_, installed := p.wake(2000, 3000)
	require.Less(t, installed, 1100)
}

func TestAFewTrialsShowAWholeGuessToBeRightOrWrong(t *testing.T) {
	for used, stays := range map[uint64]bool{4096: true, 40: false} {
		p, prior := newTenant(), Prior{}
		prior.Add(&p.Memory, 0, 4096, Nearby)
		p.Hot = prior.WorkingSet(&p.Memory, nil)
		faults, _ := p.wake(0, used)
		require.Zero(t, faults, "a first wake holds nothing back")
		for range 3 {
			p.wake(0, used)
		}
		faults, installed := p.wake(0, used)
		require.Less(t, faults, 100)
		require.Equal(t, stays, installed > 400)
	}
}

func TestTheRecordsOfEarlierVersionsKeepTheirTreatmentAndTheirPlace(t *testing.T) {
	p := newTenant()
	for page, usage := range [][7]byte{{3, 50, 0, 9}, {2, 10, 0, 0}, {1, 0, 1, 0}, {0, 0, 0, 0}} {
		p.Hot = append(p.Hot, image.HotPage{Page: uint64(page), ID: image.BlockID(page + 1), Later: usage[1] == 0, Usage: usage})
		require.Equal(t, []Treatment{Unprotected, Protected, Held, Held}[page], TreatmentOf(p.Hot[page]))
	}
	p.wake(0, 2)
	require.False(t, p.Hot[0].Later || p.Hot[1].Later)
	require.Less(t, recordOf(p.Hot[2]).chance, worthWaiting)
}

func TestTheLeastLikelyPagesGoWhenASetIsTooLarge(t *testing.T) {
	memories := make([]image.Memory, 3)
	for i, evidence := range []Evidence{Nearby, Nearby, Requested} {
		prior := Prior{}
		memories[i].Add(0, 1, mostPages*2/5)
		prior.Add(&memories[i], 0, mostPages, evidence)
		memories[i].Hot = prior.WorkingSet(&memories[i], nil)
	}
	Limit(memories)
	require.Len(t, memories[0].Hot, mostPages*2/5)
	require.Len(t, memories[1].Hot, mostPages-mostPages*2/5*2)
	require.Len(t, memories[2].Hot, mostPages*2/5)
}

func TestAScanIsStreamedHoweverShortTheProcessorsAre(t *testing.T) {
	node, touches := pace.Prices{Fault: 100 * time.Microsecond, Request: 100 * time.Microsecond, MB: 2 * time.Millisecond, Pressure: 1}, make([]int, 20000)
	for i := range touches {
		touches[i] = i
	}
	// The process waits so long for its turns that each fault might be taken for a burst of its own.
	require.Less(t, follow(PricesAt(node, 1, true), 2*BurstPause, touches).faults, len(touches)/20)
}

func TestAProcessThatCatchesUpWithItsWindowsIsStreamedSooner(t *testing.T) {
	windowsUntilStream := func(caughtUp int) (windows int) {
		var f Forecast
		for _, chunk := range scattered(heapPages/64, heapPages/64) {
			for _, page := range []int{chunk * 64, chunk*64 + 20, chunk*64 + 40} {
				advice := f.Fault(0, uint64(page), page, heapPages, fastDisk)
				if advice.Rest == Now {
					return windows
				} else if advice.Window.Size() == image.WindowPages {
					if windows++; windows <= caughtUp {
						f.CaughtUp()
					}
					break
				}
			}
		}
		return windows
	}
	usual := windowsUntilStream(0)
	require.Less(t, windowsUntilStream(heapPages), usual/2)
	require.Equal(t, usual, windowsUntilStream(sweptWindows-1), "a few are chance")
}

func TestACappedDiskStreamsASmallHeapOnlyForALongChain(t *testing.T) {
	const heap, pageLoad = heapPages / 64, 200
	streamedAt := func(capped bool) int {
		var f Forecast
		prices := PricesAt(pace.Prices{Fault: 150 * time.Microsecond, Request: 150 * time.Microsecond, MB: 2 * time.Millisecond, StreamMB: 2 * time.Millisecond, Capped: capped}, 1, true)
		for i, page := range scattered(heap, heap) {
			if f.Fault(0, uint64(page), page, heap, prices).Rest == Now {
				return i
			}
		}
		return heap
	}
	require.Less(t, streamedAt(false), pageLoad)
	require.Greater(t, streamedAt(true), pageLoad)
	require.Less(t, streamedAt(true), heap/4)
}

func TestNoiseLeavesTheVisitorsWorkingSetAndKeepsItsOwnSmall(t *testing.T) {
	p := newTenant()
	for range 3 {
		p.wake(0, 1000)
	}
	p.isNoise = true
	for wake := range uint64(1000) {
		if faults, installed := p.wake(2000, 2100, 3000+wake); wake > 10 {
			require.Less(t, faults, 50)
			require.Less(t, installed, 1200)
		}
	}
	require.Less(t, len(p.Hot), 1200)
	p.isNoise = false
	faults, _ := p.wake(0, 1000)
	require.Less(t, faults, 60)
}
