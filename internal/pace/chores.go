package pace

import "time"

// Chores are the disk's work that no wake waits for. See journal/design/bulk-beside-wakes.md.
const (
	// backgroundShare is the part of the disk and the processors that the background gets while others use them.
	backgroundShare = 10
	// backgroundCPU is what the background spends on each MB that it moves: finding, packing and checking pages.
	backgroundCPU = 4 * time.Millisecond
	// The background makes way for a wake from its admission to its first answer, for up to wakeTime.
	// For the first stillTime it stands still altogether, but only once in each stillEvery.
	wakeTime, stillTime, stillEvery = 500 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second
	longestRest                     = time.Second
	// Beside a wake's chain of faults, the stream of a stack that has answered reads for streamSlice in each streamRound.
	streamSlice, streamRound = 4 * time.Millisecond, 12 * time.Millisecond
	// starvedAfter is how long a chore waits behind wakes' reads that fill the lane.
	starvedAfter = 100 * time.Millisecond
)

// chores is guarded by disk.mu.
type chores struct {
	inFlightCost   int64
	backgroundBusy int
	backgroundAt   time.Time // when the background has its next turn, if others are active
	restsUntil     time.Time // and before which it has none in any case
	fedAt          time.Time // when a starved chore last had a turn
}

func (r *request) isChore() bool { return r.class >= ColdStart }

func (c *chores) start(r *request) {
	if r.isChore() {
		c.inFlightCost += int64(r.cost())
	}
	if r.class >= Load {
		c.backgroundBusy++
	}
}

func (d *disk) endChore(r *request, now time.Time) {
	if r.class >= Flush {
		d.ownWork.noteChore(r.bytes, now)
	}
	c := &d.chores
	if c.inFlightCost -= int64(r.cost()); r.class >= Load {
		c.backgroundBusy--
		used := max(now.Sub(r.began), d.speed.timeFor(r.cost()), d.processors.delay(backgroundCPU*time.Duration(r.bytes)>>20))
		if c.rest(used, now); r.class == Background && d.logsAreLate() {
			c.restsUntil = later(c.restsUntil, now.Add(min(now.Sub(r.began), longestRest)))
		}
	}
}

// waitOf returns how long a request makes way for other stacks, as things stand.
func (d *disk) waitOf(r *request, now time.Time) time.Duration {
	if r.class >= Load {
		return d.turnOf(r.tag, now).Sub(now)
	} else if r.class != Likely {
		return 0
	}
	b := d.board.Load()
	if now.Sub(b.wakeBesides(r.tag, now)) > wakeTime || now.Sub(b.besides(&b.faulted, r.tag, now)) > chainGap || now.Sub(b.wakeBegan(r.tag, now)) < wakeTime {
		return 0
	}
	// By the clock, so that all streams of the disk pause together.
	if into := now.Sub(b.epoch) % streamRound; into > streamSlice {
		return streamRound - into
	}
	return 0
}

// turnOf returns when a stack's background work may start, as things stand. It does not
// make way for that stack itself: loading the rest is what ends its faults.
func (d *disk) turnOf(stack tag, now time.Time) time.Time {
	b := d.board.Load()
	quiet := later(d.quietFrom(stack, now), b.wakeBesides(stack, now).Add(wakeTime))
	shared := later(d.chores.backgroundAt, b.timeOf(b.stillAt.Load(), now).Add(stillTime))
	if d.chores.backgroundBusy == 0 && shared.Before(quiet) {
		return later(shared, d.chores.restsUntil)
	}
	return later(quiet, d.chores.restsUntil)
}

// rest charges the background for work that took the disk so long.
func (c *chores) rest(used time.Duration, now time.Time) {
	c.backgroundAt = later(c.backgroundAt, now.Add(min(used*(backgroundShare-1), longestRest)))
}

// flushed charges the background for a flush, which is when a disk with a large cache does the work.
// While the logs' syncs are late, the disk is theirs for as long again.
func (d *disk) flushed(took time.Duration, logsAreLate bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.chores.rest(took, now); logsAreLate {
		d.chores.restsUntil = now.Add(min(took, longestRest))
	}
}

// grantStarved lets one chore into a lane that more urgent reads keep full. It needs d.mu.
func (d *disk) grantStarved(now time.Time) {
	waiting, oldest := d.bulk.waiting, -1
	for i := len(waiting) - 1; i >= 0 && waiting[i].isChore() && d.chores.inFlightCost == 0; i-- {
		r := waiting[i]
		if now.Sub(r.arrived) >= starvedAfter && (oldest < 0 || r.arrived.Before(waiting[oldest].arrived)) && d.waitOf(r, now) <= 0 {
			oldest = i
		}
	}
	if oldest >= 0 && now.Sub(d.chores.fedAt) >= starvedAfter {
		d.chores.fedAt = now
		d.grant(&d.bulk, oldest, now)
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
