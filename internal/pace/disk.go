package pace

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// queueTarget is how much work the disk is given at once, and so what a fault waits behind.
	queueTarget = 2 * time.Millisecond
	// quietAfter is how long after a stack's last urgent I/O the background still makes way for it.
	quietAfter = 10 * time.Millisecond
	// backgroundShare is the part of the disk's time that the background gets however busy it is.
	backgroundShare = 10

	initialBytesPerSecond = 200e6
	// requestOverheadBytes makes small requests count for the seek or the IOPS that they cost.
	requestOverheadBytes = 64 << 10
)

// request is one bulk read or write.
type request struct {
	class   Class
	rank    uint64 // orders requests of one class; equal ones go in the order of arrival
	stack   string
	bytes   int
	granted chan struct{}
	began   time.Time
}

func (r *request) cost() float64 { return float64(r.bytes + requestOverheadBytes) }

// activity is when a stack last did something more urgent than background work.
type activity struct {
	stack string
	at    time.Time
}

// disk orders bulk I/O. Each caller keeps only a few requests waiting, so arrival order is fair between stacks.
type disk struct {
	mu             sync.Mutex // guards everything
	waiting        []*request // most urgent first
	inFlight       int
	inFlightCost   float64
	backgroundBusy int
	urgent         [2]activity // of the two latest distinct stacks, latest first
	backgroundAt   time.Time   // when the background has its next turn, if others are active
	timer          *time.Timer

	// The speed is doneCost/busySeconds. Both decay, so it follows the disk.
	doneCost, busySeconds float64
	accountedAt           time.Time
}

func newDisk() *disk {
	const seconds = 0.005 // the weight of the first guess
	return &disk{doneCost: initialBytesPerSecond * seconds, busySeconds: seconds}
}

func (d *disk) noteUrgent(stack string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.noteUrgentLocked(stack, time.Now())
}

func (d *disk) noteUrgentLocked(stack string, now time.Time) {
	if d.urgent[0].stack != stack {
		d.urgent[1] = d.urgent[0]
	}
	d.urgent[0] = activity{stack, now}
}

func (d *disk) wait(ctx context.Context, r *request) (done func(), err error) {
	r.granted = make(chan struct{})
	d.mu.Lock()
	behind, _ := slices.BinarySearchFunc(d.waiting, r, func(w, r *request) int {
		return cmp.Or(cmp.Compare(w.class, r.class), cmp.Compare(w.rank, r.rank), -1)
	})
	d.waiting = slices.Insert(d.waiting, behind, r)
	d.grant()
	d.mu.Unlock()
	select {
	case <-r.granted:
		return func() { d.finish(r) }, nil
	case <-ctx.Done():
		d.finish(r)
		return nil, ctx.Err()
	}
}

// grant starts what may start. It needs d.mu.
func (d *disk) grant() {
	now := time.Now()
	for i := 0; i < len(d.waiting); {
		r := d.waiting[i]
		if d.inFlight > 0 && d.inFlightCost+r.cost() > d.doneCost/d.busySeconds*queueTarget.Seconds() {
			return
		}
		if at := d.turnOf(r); at.After(now) {
			d.grantAt(at)
			i++
			continue
		}
		d.account(now)
		d.waiting = slices.Delete(d.waiting, i, i+1)
		d.inFlight, d.inFlightCost, r.began = d.inFlight+1, d.inFlightCost+r.cost(), now
		if r.class == Background {
			d.backgroundBusy++
		} else {
			d.noteUrgentLocked(r.stack, now)
		}
		close(r.granted)
	}
}

// turnOf returns when r may start, as things stand. A stack's background work does not
// make way for that stack itself: loading the rest is what ends its faults.
func (d *disk) turnOf(r *request) time.Time {
	if r.class != Background {
		return time.Time{}
	}
	other := d.urgent[0]
	if other.stack == r.stack {
		other = d.urgent[1]
	}
	quiet := other.at.Add(quietAfter)
	if d.backgroundBusy == 0 && d.backgroundAt.Before(quiet) {
		return d.backgroundAt
	}
	return quiet
}

func (d *disk) grantAt(at time.Time) {
	if d.timer != nil {
		d.timer.Reset(time.Until(at))
		return
	}
	d.timer = time.AfterFunc(time.Until(at), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.grant()
	})
}

// account adds the time since the last change, if the disk had work.
func (d *disk) account(now time.Time) {
	if d.inFlight > 0 {
		d.busySeconds += now.Sub(d.accountedAt).Seconds()
	}
	d.accountedAt = now
}

// finish ends a request, granted or not.
func (d *disk) finish(r *request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(d.waiting, r); i >= 0 {
		d.waiting = slices.Delete(d.waiting, i, i+1)
		return
	}
	const keep = 31.0 / 32
	now := time.Now()
	d.account(now)
	d.doneCost, d.busySeconds = d.doneCost*keep+r.cost(), max(d.busySeconds*keep, 1e-6)
	d.inFlight, d.inFlightCost = d.inFlight-1, d.inFlightCost-r.cost()
	if r.class == Background {
		d.backgroundBusy--
		d.backgroundAt = now.Add(min(now.Sub(r.began)*(backgroundShare-1), time.Second))
	}
	d.grant()
}
