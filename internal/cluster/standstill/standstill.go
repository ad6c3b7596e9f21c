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

	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group/marks"
)

// A lead may grow by slack, and by one part in driftParts of the time that passes.
const (
	slack      = 30 * time.Second
	driftParts = 1000
)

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
}

// Watch is a peer.Prefacer.
type Watch struct {
	clock Clock

	mu    sync.Mutex
	early map[peer.ID]reading // until Begin
	table *marks.Table
	stop  func(error)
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

// HearPreface implements peer.Prefacer.
func (w *Watch) HearPreface(from peer.ID, preface []byte) {
	var theirs struct {
		Boot uint64
		Up   time.Duration
	}
	boot, up := w.clock()
	if _, err := binary.Decode(preface, binary.BigEndian, &theirs); err != nil || from == 0 || boot == 0 || theirs.Boot == 0 || theirs.Boot == boot {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := (reading{theirs.Boot, theirs.Up - up, up}); w.table == nil {
		w.early[from] = now
	} else if w.hasLeapt(from, now) {
		w.stop(errors.Join(Err, w.table.Disown()))
	}
}

// Begin returns the node's marks, which are none if the machine has stood still. If it does so later, stop is called.
func (w *Watch) Begin(openMarks func() *marks.Table, stop func(error)) (*marks.Table, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.table, w.stop = openMarks(), stop
	for w.anyEarlyHasLeapt() { // a new table takes them all
		if err := w.table.Disown(); err != nil {
			return nil, errors.Join(Err, err)
		}
		w.table = openMarks()
	}
	return w.table, nil
}

func (w *Watch) anyEarlyHasLeapt() bool {
	for from, now := range w.early {
		if w.hasLeapt(from, now) {
			return true
		}
	}
	return false
}

// hasLeapt records a reading unless its lead has grown too much. One that was delayed seems to have less, so a lead falls only as by drift.
func (w *Watch) hasLeapt(from peer.ID, now reading) bool {
	key := "clock/" + from.String()
	if mark, _ := w.table.Get(key); mark[0] == now.boot {
		lead, drift := time.Duration(mark[1]), (now.at-time.Duration(mark[2])).Abs()/driftParts
		if now.lead > lead+drift+slack {
			return true
		}
		now.lead = max(now.lead, lead-drift)
	}
	_ = w.table.Put(key, marks.Value{now.boot, uint64(now.lead), uint64(now.at)}) // a failure leaves the next process no marks
	return false
}
