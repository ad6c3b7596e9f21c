package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

func TestCheck(t *testing.T) {
	require.NoError(t, Check(Options{}))
	err := Check(Options{Programs: service.Programs{RedisServer: "/nowhere/redis-server", PostgresBin: "/nowhere"}})
	require.ErrorContains(t, err, "--redis-server")
	require.ErrorContains(t, err, "--postgres-bin")
	require.ErrorContains(t, checkRelease("6.1.0-18-amd64"), "6.7 or later")
	require.NoError(t, checkRelease("6.12.9"))
}

func TestCrashesKeepRowsAndEmptyTheCache(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	require.Equal(t, visits{1, 1, 1}, s.visit())
	s.requireOrigins(FromBoot, FromBoot, FromBoot)
	require.Equal(t, map[app.Part]int{app.Web: 1, app.DB: 1, app.Cache: 1}, s.spent)
	eventually(t, "the app's output is in the log", func() bool { return strings.Contains(s.logText(), "app: listening on port") })

	s.crash(app.Web)
	require.Equal(t, PartStatus{State: app.Stopped, Note: "it exited with status 137"}, PartStatus{State: s.Parts()[app.Web].State, Note: s.Parts()[app.Web].Note})
	require.Equal(t, visits{1, 2, 2}, s.visit())

	// The app's own connections boot its neighbours again.
	s.crash(app.DB)
	require.Equal(t, visits{2, 3, 3}, s.visit())
	s.takeSnapshot()
	eventually(t, "Redis has written a file", func() bool {
		return strings.Contains(fmt.Sprint(s.redis("INFO", "persistence").Val()), "rdb_changes_since_last_save:0")
	})
	s.crash(app.Cache)
	require.Equal(t, visits{3, 1, 4}, s.visit(), "Redis must not load what it saved earlier")
	require.Equal(t, map[app.Part]int{app.Web: 2, app.DB: 2, app.Cache: 2}, s.spent)

	s.restart()
	require.Equal(t, visits{1, 1, 5}, s.visit())
}

// Only a boot lifts the volume's limits, which a recovery may need.
func TestDatabaseThatLosesAProcessRecoversInABoot(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	var lifted, limited atomic.Int32
	s.spec.Unlimit = func(app.Part) func() {
		lifted.Add(1)
		return func() { limited.Add(1) }
	}
	s.restart()
	for boots, fromImage := range []bool{false, true} {
		require.NoError(t, s.database().Ping(t.Context()))
		if fromImage {
			s.sleep()
			require.NoError(t, s.database().Ping(t.Context()))
		}
		server := s.running()[app.DB]
		require.NoError(t, syscall.Kill(s.pids("walwriter")[0], syscall.SIGKILL))
		eventually(t, "the server has ended", func() bool { return wait.Closed(server.gone) })
		require.NoError(t, s.database().Ping(t.Context()))
		require.EqualValues(t, []int32{int32(boots + 2), int32(boots + 2)}, []int32{lifted.Load(), limited.Load()})
	}
}

func TestConnectionsWaitForABoot(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("0")
	require.NoError(t, s.Ensure(s.context(), app.Cache))
	s.crash(app.Cache)
	// New connections keep coming from before the boot until after it.
	require.Equal(t, "+PONG", s.eval(`
		kept.sockets = [];
		kept.ping = (socket) => new Promise((done) => socket.once("data", (d) => done(String(d).trim())).once("error", (e) => done(e.code)).write("PING\r\n"));
		Promise.all(Array.from({ length: 40 }, async (_, n) => {
			await new Promise((done) => setTimeout(done, 2 * n));
			return kept.ping((kept.sockets[n] = require("net").connect(6379, "127.0.0.1")));
		})).then((answers) => [...new Set(answers)])`))
	s.sleep()
	require.Equal(t, "+PONG", s.eval(`Promise.all(kept.sockets.map(kept.ping)).then((answers) => [...new Set(answers)])`))
}

func TestConnectionsWaitThoughTheNodeHasNotSeenTheServerDie(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for name, greeting := range map[app.Part]string{app.Cache: "PING\r\n", app.DB: "\x00\x00\x00\x08\x04\xd2\x16\x2f"} { // the latter asks for TLS
		for _, fromImage := range []bool{false, true} {
			if fromImage {
				s.sleep()
			}
			server, err := s.ensure(s.context(), name)
			require.NoError(t, err)
			s.mu.Lock() // which the node needs to act on the death
			server.cell.Init.Kill()
			<-server.cell.Init.Done()
			conn, err := server.net.box.Dial(s.context(), server.Port)
			s.mu.Unlock()
			require.NoError(t, err)
			require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
			_, err = conn.Write([]byte(greeting))
			require.NoError(t, err)
			_, err = conn.Read(make([]byte, 64))
			require.NoError(t, errors.Join(err, conn.Close()))
		}
	}
}

func TestDatabaseIsMadeAgainAfterACrashHalfWay(t *testing.T) {
	t.Parallel()
	s := newStack(t, newHost(t, Options{}), "testdata/puppet")
	go func(in *Instance) { _ = in.Ensure(t.Context(), app.DB) }(s.Instance)
	eventually(t, "initdb is under way", func() bool {
		_, err := os.Stat(filepath.Join(s.volume[app.DB], "new", "global", "pg_control"))
		return err == nil
	})
	s.restart()

	db := s.database()
	var super bool
	require.NoError(t, db.QueryRow(t.Context(), "SELECT rolsuper FROM pg_roles WHERE rolname = current_user").Scan(&super))
	require.False(t, super)
	_, err := db.Exec(t.Context(), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE EXTENSION pgcrypto; CHECKPOINT")
	require.NoError(t, err)
	_, err = db.Exec(t.Context(), "COPY t TO PROGRAM 'true'")
	require.Error(t, err)

	status, output := s.run("psql -h 127.0.0.1 -U postgres app -c 'select 1'")
	require.NotZero(t, status)
	require.Contains(t, output, "no pg_hba.conf entry")
	s.mustRun(`pg_amcheck --heapallindexed "$DATABASE_URL"`)
	require.NotContains(t, s.mustRun(`pg_dump --no-acl "$DATABASE_URL"`), "amcheck")
}

func TestNewDatabasesAreCopiesWithIdentitiesOfTheirOwn(t *testing.T) {
	t.Parallel()
	h := newHost(t, Options{})
	identifiers, births := map[int64]bool{}, map[string]bool{}
	for range 2 {
		s := newStack(t, h, "testdata/puppet")
		s.spec.NewDatabase = true
		s.restart()
		var identifier int64
		db := s.database()
		require.NoError(t, db.QueryRow(t.Context(), "SELECT system_identifier FROM pg_control_system()").Scan(&identifier))
		_, err := db.Exec(t.Context(), "CREATE TABLE t AS SELECT 1")
		require.NoError(t, err)
		s.restart() // a recovery checks the WAL's identifier
		_, err = s.database().Exec(t.Context(), "DROP TABLE t")
		require.NoError(t, err)
		birth, err := os.Stat(filepath.Join(h.opts.Dir, "prepared", "pg", "PG_VERSION"))
		require.NoError(t, err)
		identifiers[identifier], births[birth.ModTime().String()] = true, true
	}
	require.Len(t, identifiers, 2)
	require.Len(t, births, 1)
}

func TestNothingBootsUnlessSpent(t *testing.T) {
	t.Parallel()
	s := newStack(t, newHost(t, Options{}), "testdata/puppet")
	s.refusal = errors.New("fenced")
	for _, part := range app.Parts {
		require.ErrorIs(t, s.Ensure(s.context(), part), s.refusal)
	}
	require.Empty(t, s.pids(""))
	written, err := os.ReadDir(s.volume[app.DB])
	require.NoError(t, err)
	require.Empty(t, written)

	s.Kill()
	require.ErrorIs(t, s.Ensure(s.context(), app.Cache), ErrKilled)
}

func TestFailedBootsNameTheirCause(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for want, release := range map[string]app.Release{
		"exited with status 3 before it listened": {Web: shell("echo no luck; exit 3")},
		`there is no program "nodule"`:            {Web: []string{"nodule"}},
		"there is no command":                     {},
		"memory limit of 64 MiB":                  {Web: []string{"node", "-e", "for (k = [];;) k.push(Buffer.alloc(1e7, 1))"}, Limits: app.Limits{MemoryBytes: 64 << 20}},
	} {
		s.spec.Release = release
		s.restart()
		require.ErrorContains(t, s.Ensure(s.context(), app.Web), want)
		require.Contains(t, s.Parts()[app.Web].Note, want)
	}
	require.Contains(t, s.logText(), "app: no luck")
}

func TestDatabaseOfAnotherVersionNamesItsPackage(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, os.WriteFile(filepath.Join(s.volume[app.DB], "pg", "PG_VERSION"), []byte("1\n"), 0o600))
	require.Error(t, s.Ensure(s.context(), app.DB))
	require.Contains(t, s.logText(), "install postgresql-1\n")
}

func TestADatabaseOfAnEarlierVersionRunsOnACopyOfItsModules(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	module := service.PostgresModules(s.host.opts.Programs.PostgresBin+"/postgres") + "/plpgsql.so"
	later, err := os.MkdirTemp("/var/tmp", "postgres") // a sandbox has a /tmp of its own
	require.NoError(t, err)
	defer os.RemoveAll(later)
	require.NoError(t, os.Chmod(later, 0o755))
	require.NoError(t, os.WriteFile(later+"/postgres", []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 99.0'\n"), 0o755))
	s.Kill()
	s.host = newHost(t, Options{Programs: service.Programs{PostgresBin: later}})
	s.restart()
	defer s.Kill()
	require.NoError(t, s.Ensure(s.context(), app.DB))

	installed, err := os.Stat(module)
	require.NoError(t, err)
	seen, err := os.Stat(fmt.Sprintf("/proc/%d/root%s", s.running()[app.DB].cell.Init.PID(), module))
	require.NoError(t, err)
	require.False(t, os.SameFile(installed, seen), "an update would change it under the server")
}
