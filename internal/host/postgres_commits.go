package host

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// With synchronous_commit=off, PostgreSQL confirms commits that are not yet in its volume, and so would be in no point.

const (
	// selfFlushWithin is PostgreSQL's bound for such a commit: three times wal_writer_delay, which no app can set.
	selfFlushWithin = 600 * time.Millisecond
	// These are all that a slow database is waited for. A sleep may be holding requests.
	pointPatience, sleepPatience = 10 * time.Second, time.Second
	// recentWithin leaves selfFlushWithin ample slack.
	recentWithin = 3 * time.Second
)

// FlushCommits has a running database write those that it has confirmed. If it cannot be told to, it gets the time to do so itself.
// A freeze that follows at once flushes those that came in between.
func (in *Instance) FlushCommits(ctx context.Context) {
	if p := in.db.current(); p != nil {
		flushCommits(ctx, pointPatience, p.dialUnlessFrozen)
		in.mu.Lock()
		defer in.mu.Unlock()
		in.traffic.lastServed = time.Now()
	}
}

// mayHaveUnflushed is asked once the app is frozen, as its own timers may commit without a request.
// That spares the sleep of an idle app a session, and the pages that it would touch.
func (d *postgresPart) mayHaveUnflushed(db *process) bool {
	d.in.mu.Lock()
	web := d.in.web.process
	used := web != nil && len(web.Workers) > 0 || d.in.traffic.open > 0 || time.Since(d.in.traffic.lastServed) < recentWithin
	d.in.mu.Unlock()
	return used || !db.net.box.WasSilent(db.Port, recentWithin)
}

// flushCommits waits out a database that lets nobody in. A frozen app must stay so meanwhile, or it would commit anew.
func flushCommits(ctx context.Context, patience time.Duration, dial func(context.Context) (net.Conn, error)) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	for _, login := range service.FlushLogins {
		if err := flushAs(ctx, login, dial); err == nil || errors.Is(err, ErrBusy) { // a freeze has seen to it
			return
		}
	}
	wait.For(ctx, selfFlushWithin-time.Since(began))
}

func flushAs(ctx context.Context, login service.Login, dial func(context.Context) (net.Conn, error)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	conn, err := dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = service.FlushLog(conn, login)
	_, _ = io.Copy(io.Discard, conn) // until its process has gone, so that no save meets it
	return err
}
