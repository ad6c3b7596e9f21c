package host

import (
	"context"
	"net"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/cacheconn"
	"tidewell/internal/host/queues"
)

// The app runs on between NextWake's look at its queues and its freeze, and may add a job. So they are asked once more while it is frozen.

// lastLook is what NextWake saw, if it saw no work in hand.
type lastLook struct {
	read     []app.Part // the parts with queues
	cache    cacheLook
	patience time.Duration // for the next look
	late     time.Time     // when the work that the next look has found is due
}

// cacheLook is what the next look at the cache goes by.
type cacheLook struct {
	pushes     int64 // as in queues.Outlook
	workers    queues.Workers
	onlyCounts bool // RQ and Celery are not read again, so any push may be a job
}

// LateWake returns when the frozen stack must wake for work that came after NextWake, or zero.
func (in *Instance) LateWake() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.web.lastLook.late
}

func (a *appPart) looksAgainAt(part app.Part) bool {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	return slices.Contains(a.lastLook.read, part)
}

// lookAgain is for a server that still runs beside the frozen app.
func (a *appPart) lookAgain(ctx context.Context, part app.Part, server *process) {
	a.in.mu.Lock()
	look := a.lastLook
	a.in.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, look.patience)
	defer cancel()
	var due time.Time
	var inDoubt bool
	if part == app.DB {
		outlook := server.readPGBoss(ctx, unknownOwners)
		due, inDoubt = outlook.Next, outlook.Running != "" || outlook.Unforeseen != ""
	} else {
		due, inDoubt = look.cache.again(ctx, a.in.cache.access(func(ctx context.Context) (net.Conn, error) { return server.net.box.Probe(ctx, server.Port) }))
	}
	if atOnce := time.Now().Add(time.Second); inDoubt || !due.IsZero() && due.Before(atOnce) {
		due = atOnce
	}
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	if late := a.lastLook.late; !due.IsZero() && (late.IsZero() || due.Before(late)) {
		a.lastLook.late = due
	}
}

// again scans the cache only if a list or a sorted set has been added to, which the app may do for ends of its own.
func (l cacheLook) again(ctx context.Context, access cacheconn.Access) (due time.Time, inDoubt bool) {
	if pushes, err := queues.CountPushes(ctx, access); err == nil && pushes == l.pushes {
		return time.Time{}, false
	} else if l.onlyCounts {
		return time.Time{}, true
	}
	outlook, err := queues.ReadFrozen(ctx, access, l.workers)
	return outlook.Next, err != nil || outlook.Running != ""
}
