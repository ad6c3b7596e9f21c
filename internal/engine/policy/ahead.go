package policy

import (
	"time"

	"tidewell/internal/engine/image"
)

const (
	// BurstPause without a fault ends a burst, and what its faults have shown.
	BurstPause = 100 * time.Millisecond
	// Settled is how long after a wake its first requests, and a storm around them, are taken to be over.
	Settled = 10 * time.Second
	// A burst is expected to go on for up to horizon times as long as it has: once for each routineFaults
	// that it has taken, since a few dozen are only the fresh data of one known request.
	horizon, routineFaults = 4, 32

	// objectBytes is how far past a fault a program is expected to read on.
	objectBytes = 1024
)

// ObjectPages returns on how many pages an object at that address may well lie.
func ObjectPages(address uint64) int {
	return 1 + int((address%image.PageSize+objectBytes)/image.PageSize)
}

// Range is the blocks at the positions [Start, End) of an image's layers.
type Range struct{ Start, End int }

// Size returns the number of blocks.
func (r Range) Size() int { return r.End - r.Start }

// Around returns the aligned range of that size which holds the position.
func Around(position, size int) Range {
	return Range{position - position%size, position - position%size + size}
}

// Advice says what to bring besides a fault's page. Each range is empty, or holds that page.
type Advice struct {
	Read    Range // into the node's memory, so that a fault there needs no disk
	Install Range // into the process
	Rest    bool  // all that the process lacks, when that is in nobody's way: it stays awake and keeps faulting, or a crowd waits
}

// Forecast follows the faults of one process. It has one rule, for aligned ranges of 4, 16, 64 and more pages:
// bring a range when the faults that are still expected in it would cost more than its bytes.
//
//	4 faults, apart: nothing     |x...|....|.x..|....|....|..x.|....|x...|
//	some together: their range   |....|....|x.xx|....|
//	several such: the next size  |xx.x|....|x.xx|.x..|....|....|....|....|
//	                             '-------------------'
//
// The zero value is ready. It is not safe for concurrent use.
type Forecast struct {
	last            time.Duration
	faults          int // of this burst
	reads, installs ledger
	lost            float64 // by the faults since it settled, and by those of a crowd
	restAdvised     bool
}

// Source is where a fault finds its page.
type Source int

// The sources.
const (
	FromDisk Source = iota
	FromShelf
	FromTrial // the working set held it back
)

// Fault notes a fault on a stored page, that long after the wake. The process has that many pages in its image.
func (f *Forecast) Fault(at time.Duration, position, pages int, from Source, p Prices) (a Advice) {
	if f.restAdvised && p.crowd > 1 {
		return a // a guess would only hold the rest up
	}
	if f.faults == 0 || at-f.last > p.pause {
		f.faults = 0
		f.reads, f.installs = ledger{accounts: map[Range]account{}}, ledger{accounts: map[Range]account{}, hidesFaults: true}
	}
	f.faults, f.last = f.faults+1, at
	toCome, loss := min(max(float64(f.faults)/routineFaults, 1), horizon), float64(handOverMicros)
	var read, installed bool
	if from != FromTrial {
		a.Read, read = f.reads.charge(position, p.read, toCome, p.page, p.reach)
	}
	if from == FromDisk && a.Read.Size() < p.free {
		a.Read = Around(position, p.free)
	}
	if read && from == FromDisk { // reading ahead is too slow, or the shelf too small
		loss += p.read
	}
	if a.Install, installed = f.installs.charge(position, loss, toCome, p.install+p.page, p.room); installed {
		a.Read = Range{}
	}
	if at > Settled || p.crowd > 1 { // each of a crowd waits for the faults of all
		f.lost += (handOverMicros + p.read) * p.crowd
	}
	if !f.restAdvised && pages <= p.room && f.lost >= float64(pages)*installMicros/2 {
		a.Rest, f.restAdvised = true, true
	}
	return a
}

// ledger has an account for each range that has had a fault.
type ledger struct {
	accounts map[Range]account
	// hidesFaults is set if a range has none once it is brought. What it has cost must then stand for them.
	hidesFaults bool
}

// account is what the faults in a range have cost, or would have if each quarter had been brought as soon as that paid.
type account struct {
	lost    float64
	worst   float64 // of one quarter, which says nothing about the other three
	brought bool
}

// charge books a fault's loss on all ranges that hold it. It returns the largest that has now become worth its
// price, unless the position had been brought already.
func (l ledger) charge(position int, loss, toCome, pagePrice float64, most int) (bring Range, brought bool) {
	before, after := 0.0, loss // of the quarter
	for size := 4; size <= most; size *= 4 {
		r, price := Around(position, size), float64(size)*pagePrice
		old := l.accounts[r]
		now := account{old.lost + after - before, max(old.worst, after), old.brought}
		if old.brought {
			bring, brought = Range{}, true
		} else if toCome*(now.lost-now.worst) >= price {
			bring, brought, now.lost, now.brought = r, false, now.lost+price, true
		}
		if l.accounts[r], before, after = now, old.lost, now.lost; !l.hidesFaults {
			before, after = min(before, price+loss), min(after, price+loss)
		}
	}
	return bring, brought
}
