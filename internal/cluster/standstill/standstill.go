// Package standstill finds out that this machine has stood still while others ran. It may then have been
// resumed from a snapshot, so its memory proves nothing about its disk.
//
// Nodes tell each other the time since their machines booted, which no pause of a process stops and nobody can set.
// Each remembers how far the others lead it.
package standstill

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/marks"
)

// A lead may grow by slack, and by one part in driftParts of the time that passes.
const (
	slack      = 30 * time.Second
	driftParts = 1000
)

// These marks hold a node's last reading, and when its machine's boot was first read.
const lastKey, firstKey = "clock/", "clock-first/"

// Err stops a node, whose next start is as after a reboot.
var Err = errors.New("this machine has stood still, and may have been resumed from a snapshot: start the node again")

// Clock names a machine's boot, or gives zero if it cannot, and returns the time since.
type Clock func() (boot uint64, up time.Duration)

var thisBoot = sync.OnceValue(func() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel may have no time namespaces
	return xxh3.Hash(append(id, offsets...))
})

func machineClock() (uint64, time.Duration) {
	var now unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return 0, 0
	}
	return thisBoot(), time.Duration(now.Nano())
}

// reading is how far another machine's clock led this one's, at a time by this one's.
type reading struct {
	boot     uint64
	lead, at time.Duration
	mostAge  time.Duration // by which the true lead may be greater
}

func (r reading) driftSince(last reading) time.Duration { return (r.at - last.at).Abs() / driftParts }

func (r reading) leapsFrom(last reading) bool { return r.lead > last.lead+r.driftSince(last)+slack }

// Watch is a peer.Prefacer.
type Watch struct {
	clock   Clock
	doubted sync.Map // by peer.ID

	mu    sync.Mutex
	early map[peer.ID]reading // until Begin
	table *marks.Table
	// These are set before the table.
	poll Poll
	stop func(error)
}

// New uses this machine's clock if given none.
func New(clock Clock) *Watch {
	if clock == nil {
		clock = machineClock
	}
	return &Watch{clock: clock, early: map[peer.ID]reading{}}
}

// Preface implements peer.Prefacer.
func (w *Watch) Preface() []byte {
	boot, up := w.clock()
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, boot), uint64(up))
}

// read takes a preface that has just arrived. It fails for one that says nothing of another machine.
func (w *Watch) read(preface []byte, mostAge time.Duration) (_ reading, ok bool) {
	var theirs struct {
		Boot uint64
		Up   time.Duration
	}
	boot, up := w.clock()
	_, err := binary.Decode(preface, binary.BigEndian, &theirs)
	return reading{theirs.Boot, theirs.Up - up, up, mostAge}, err == nil && boot != 0 && theirs.Boot != 0 && theirs.Boot != boot
}

// HearPreface implements peer.Prefacer.
func (w *Watch) HearPreface(from peer.ID, preface []byte, mostAge time.Duration) {
	now, ok := w.read(preface, mostAge)
	if !ok || from == 0 {
		return
	}
	w.mu.Lock()
	table := w.table
	if table == nil {
		w.early[from] = now
	}
	w.mu.Unlock()
	if table == nil || recordUnlessLeapt(table, from, now) {
		return
	}
	if _, already := w.doubted.LoadOrStore(from, true); !already {
		go w.settle(table, from, now)
	}
}

// Doubts reports whether a node's lead has leapt, perhaps because this machine stood still. No log may then hear from it.
func (w *Watch) Doubts(node peer.ID) bool {
	_, doubts := w.doubted.Load(node)
	return doubts
}

func (w *Watch) settle(table *marks.Table, from peer.ID, now reading) {
	found := w.judge(table, from)
	for ; found == undecided; found = w.judge(table, from) {
		time.Sleep(pollGap)
	}
	switch found {
	case stoodStill:
		w.stop(errors.Join(Err, table.Disown()))
	case ran:
		record(table, from, now)
		w.doubted.Delete(from)
	}
}

// Begin returns the node's marks, which are none if the machine has stood still. If it does so later, stop is called.
func (w *Watch) Begin(openMarks func() *marks.Table, poll Poll, stop func(error)) (*marks.Table, error) {
	w.poll, w.stop = poll, stop
	table := openMarks()
	for early := w.takeEarly(table); len(early) > 0; early = w.takeEarly(table) {
		for w.anyMayShowStandstill(table, early) { // a new table takes them all
			if err := table.Disown(); err != nil {
				return nil, errors.Join(Err, err)
			}
			table = openMarks()
		}
	}
	return table, nil
}

// takeEarly puts the table to use once no reading waits.
func (w *Watch) takeEarly(table *marks.Table) map[peer.ID]reading {
	w.mu.Lock()
	defer w.mu.Unlock()
	early := w.early
	if w.early = map[peer.ID]reading{}; len(early) == 0 {
		w.table = table
	}
	return early
}

// anyMayShowStandstill does not wait for a verdict: a node that is starting loses little with its marks.
func (w *Watch) anyMayShowStandstill(table *marks.Table, readings map[peer.ID]reading) bool {
	for from, now := range readings {
		if recordUnlessLeapt(table, from, now) {
			continue
		} else if w.judge(table, from) != ran {
			return true
		}
		record(table, from, now)
	}
	return false
}

// recordUnlessLeapt lets only a reading's upper bound set or lower a lead, since one that was delayed seems to have less.
func recordUnlessLeapt(table *marks.Table, from peer.ID, now reading) bool {
	if last, most := lastReading(table, from), now.lead+now.mostAge; last.boot != now.boot {
		_ = table.Put(firstKey+from.String(), marks.Value{now.boot, uint64(now.at)})
		now.lead = most
	} else if now.leapsFrom(last) {
		return false
	} else {
		now.lead = max(now.lead, min(most, last.lead), last.lead-now.driftSince(last))
	}
	record(table, from, now)
	return true
}

func record(table *marks.Table, from peer.ID, r reading) {
	_ = table.Put(lastKey+from.String(), marks.Value{r.boot, uint64(r.lead), uint64(r.at)}) // a failure leaves the next process no marks
}

func lastReading(table *marks.Table, from peer.ID) reading {
	mark, _ := table.Get(lastKey + from.String())
	return reading{boot: mark[0], lead: time.Duration(mark[1]), at: time.Duration(mark[2])}
}
