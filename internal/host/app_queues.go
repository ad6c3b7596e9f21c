package host

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/queues"
	"tidewell/internal/host/service"
)

// queuedWork reads the queues in the cache and the database, and judges whether they tell of all the app's timed work.
func (a *appPart) queuedWork(ctx context.Context, running map[app.Part]*process) (found agenda) {
	a.in.mu.Lock()
	release, since := a.in.release, a.status.Ready
	if began := a.workersBegan; began.After(since) {
		since = began
	}
	a.in.mu.Unlock()
	web := running[app.Web]
	takers := queues.Workers{Count: len(release.Workers), Since: since, Zone: release.Variable("TZ"),
		PortOwners: unknownOwners, Titles: func() []string { return nil }}
	if web != nil {
		takers.PortOwners, takers.Titles = web.cell.PortOwners, web.titles
	}
	var cached, stored queues.Outlook
	var unread string
	if takers.Count > 0 && (running[app.Cache] != nil || web != nil) {
		var err error
		if cached, err = a.in.cache.readQueues(ctx, takers); err != nil { // what was not read may be a job
			unread = "the job queues could not be read in full: " + err.Error()
		}
		if len(cached.Takers) > 0 {
			found.read = append(found.read, app.Cache)
			found.cache = cacheLook{pushes: cached.Pushes, workers: takers, onlyCounts: len(cached.Seen) > 0}
		}
	}
	if db := running[app.DB]; db != nil && web != nil && slices.Contains(release.ReadQueues(), app.PGBoss) {
		stored = db.readPGBoss(ctx, takers.PortOwners)
		found.read = append(found.read, app.DB)
	}
	found.job = cmp.Or(unread, cached.Running, stored.Running)
	for _, next := range []time.Time{cached.Next, stored.Next} {
		if !next.IsZero() {
			found.wakes = append(found.wakes, next)
		}
	}
	if web == nil || release.SleepAnyway {
		return found
	}
	// RQ's worker may take a long sleep for a silent Redis, and leave with status 0.
	if slices.Contains(cached.Seen, app.RQ) && slices.ContainsFunc(a.in.Workers(), web.mayYetFinish) {
		found.job = cmp.Or(found.job, "its workers have only just started")
	}
	if reason := a.unforeseen(web, release, cached, stored); reason != "" {
		found.job = cmp.Or(found.job, reason+": "+app.SleepAnywayAdvice)
	}
	return found
}

func unknownOwners() map[int][]int { return nil }

// unforeseen names work that may be due before the queues say, or returns "".
func (a *appPart) unforeseen(web *process, release app.Release, cached, stored queues.Outlook) string {
	if stored.Unforeseen != "" {
		return stored.Unforeseen
	}
	unfinished := slices.DeleteFunc(a.in.Workers(), func(w app.WorkerStatus) bool { return w.State == "finished" })
	takers := cached.Takers
	// A clock that sends jobs looks like a worker to the database, so the lines' names must say what they are.
	if !slices.ContainsFunc(unfinished, func(w app.WorkerStatus) bool { return !strings.HasPrefix(w.Name, "worker") }) {
		takers = slices.Concat(takers, stored.Takers)
	}
	if (len(unfinished) > 0 || len(cached.Seen) > 0) && cached.Unforeseen != "" {
		return cached.Unforeseen
	} else if len(unfinished) > 0 && web.workersWith(takers) < len(unfinished) {
		return "the node cannot tell when a worker's jobs are due"
	}
	for _, queue := range release.ReadQueues() {
		if !slices.Contains(slices.Concat(cached.Seen, stored.Seen), app.QueueOf(queue)) {
			return fmt.Sprintf("it depends on %s, which is not seen to take jobs from the stack's own database or cache", queue)
		}
	}
	return ""
}

func (p *process) readPGBoss(ctx context.Context, portOwners func() map[int][]int) queues.Outlook {
	ctx, cancel := context.WithTimeout(ctx, queuesTimeout)
	defer cancel()
	var session service.PostgresReader
	conn, err := p.net.box.Probe(ctx, p.Port)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		session, err = service.ReadPostgres(conn)
		defer session.Leave()
	}
	if err != nil {
		return queues.Outlook{Unforeseen: "the node cannot read pg-boss's jobs (" + err.Error() + ")"}
	}
	return queues.ReadPGBoss(session.Rows, portOwners)
}

// WakeForQueues brings up an app whose queue is in the part, since whoever connects to that may add a job.
func (in *Instance) WakeForQueues(part app.Part) {
	in.mu.Lock()
	read := in.release.ReadQueues()
	in.mu.Unlock()
	if slices.ContainsFunc(read, func(queue string) bool { return app.StoreOf(queue) == part }) {
		in.web.bringUp()
	}
}
