package host

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

func TestTimersRunWhileRequestsWaitForTheCalledDatabase(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	awake := s.volume[app.Web] + "/awake"
	s.eval(`new Promise(done => require("net").connect(5432, "127.0.0.1", done).on("error", () => {}))
		.then(() => { setInterval(() => require("fs").mkdirSync("/data/awake", {recursive: true}), 20); kept.n = 7 })`)
	s.seal()
	require.NoError(t, os.RemoveAll(awake))
	spend, verdict := s.spec.Spend, make(chan error)
	s.spec.Spend = func(ctx context.Context, part app.Part) error {
		if part != app.DB {
			return spend(ctx, part)
		}
		select {
		case err := <-verdict:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	wake := func() (ready chan struct{}) {
		s.restart()
		in, ctx, ready := s.Instance, s.context(), make(chan struct{})
		go func() { _ = in.Ensure(ctx, app.Web); close(ready) }()
		eventually(t, "the timer has run", func() bool { _, err := os.Stat(awake); return err == nil })
		require.False(t, wait.Closed(ready))
		return ready
	}
	wake()
	verdict <- nil
	require.Equal(t, "7", s.eval("kept.n"))

	s.seal()
	require.NoError(t, os.RemoveAll(awake))
	ready := wake()
	verdict <- errors.New("the database does not start")
	close(verdict)
	<-ready
	require.Equal(t, "undefined", s.eval("typeof kept.n"), "an app with dead connections gets no request")
}

const speakPostgres = `kept.ask = (db, kind, text) => new Promise(done => {
	const head = Buffer.from(kind + "size");
	head.writeInt32BE(text.length + 4, kind.length);
	db.removeAllListeners("data").on("data", d => d.includes("Z\0\0\0\x05I") && done(db)).write(Buffer.concat([head, Buffer.from(text)]));
});
kept.connect = () => kept.ask(require("net").connect(5432, "127.0.0.1"), "", "\0\x03\0\0user\0app\0\0")`

// A timer that fell due in the sleep asks the database, on a connection from before it or on a new one.
func TestADueTimersQueriesEndBeforeTheFirstRequest(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(speakPostgres)
	for _, early := range []string{"null", "kept.connect()"} {
		s.eval(`Promise.resolve(` + early + `).then(early => {
			const offsets = () => require("fs").readFileSync("/proc/self/timens_offsets", "utf8"), before = offsets();
			kept.value = "stale";
			const timer = setInterval(async () => {
				if (offsets() === before) return;
				clearInterval(timer);
				const db = early ?? await kept.connect();
				for (const sql of ["SELECT pg_sleep(0.05)", "CREATE TABLE t (); DROP TABLE t"]) await kept.ask(db, "Q", sql + "\0");
				kept.value = "fresh";
			}, 5);
		})`)
		s.seal()
		s.restart()
		began := time.Now()
		if value := s.eval("kept.value"); time.Since(began) < catchUpLimit {
			require.Equal(t, "fresh", value, early)
		}
		eventually(t, "the queries end", func() bool { return s.eval("kept.value") == "fresh" })
	}
}

func TestAWakeLooksAtTheServersOnlyIfTheyMayOweAnAnswer(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(speakPostgres)
	s.eval(`kept.connect().then(db => { kept.db = db })`)
	wakeLooks := func() bool {
		s.seal()
		s.restart()
		require.NoError(t, s.Ensure(s.context(), app.Web))
		return slices.ContainsFunc(s.Part(app.Web).Phases, func(p Phase) bool { return p.Name == "queries" })
	}
	eventually(t, "a wake with an idle session does not", func() bool { return !wakeLooks() }) // the puppet's connections may be closing

	s.eval(`void kept.ask(kept.db, "Q", "SELECT pg_sleep(600)\0")`)
	eventually(t, "the statement runs", s.db.current().runsStatement)
	require.True(t, wakeLooks(), "the sleep has cut a query off")
}
