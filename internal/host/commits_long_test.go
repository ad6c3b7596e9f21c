//go:build long

package host

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

func TestASleepWritesWhatAnAppsOwnTimerHasCommitted(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const job = `until [ -e /data/due ]; do sleep 0.01; done
		psql "$DATABASE_URL" -c 'SET synchronous_commit = off' -c 'INSERT INTO t VALUES (1)' && touch /data/confirmed`
	s.mustRun(`psql "$DATABASE_URL" -c 'CREATE TABLE t (n int)'`)
	s.eval(fmt.Sprintf(`require("child_process").spawn("sh", ["-c", %q], {stdio: "ignore"}).pid`, job))
	s.mu.Lock()
	s.traffic.lastServed = time.Now().Add(-time.Hour)
	s.mu.Unlock()
	require.NoError(t, os.WriteFile(s.volume[app.Web]+"/due", nil, 0o600))
	eventually(t, "the commit is confirmed", func() bool {
		_, err := os.Stat(s.volume[app.Web] + "/confirmed")
		return err == nil
	})

	require.NoError(t, s.Freeze(s.context()))
	s.restart() // from the volumes alone, as a fork of the sleep's point
	require.Equal(t, "1", s.mustRun(`psql "$DATABASE_URL" -Atc 'SELECT count(*) FROM t'`))
}

func TestASleepWritesTheCommitsOfADatabaseThatLetsNobodyIn(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const job = `{ echo 'ALTER DATABASE app CONNECTION LIMIT 1; SET synchronous_commit = off;'
		while echo 'INSERT INTO t DEFAULT VALUES RETURNING n;'; do sleep 0.005; done; } | psql "$DATABASE_URL" -qAt >/data/confirmed`
	s.mustRun(`psql "$DATABASE_URL" -c 'CREATE TABLE t (n serial)'`)
	s.eval(fmt.Sprintf(`require("child_process").spawn("sh", ["-c", %q], {stdio: "ignore"}).pid`, job))
	confirmed := func() int {
		rows, _ := os.ReadFile(s.volume[app.Web] + "/confirmed")
		return bytes.Count(rows, []byte("\n"))
	}
	eventually(t, "commits are confirmed", func() bool { return confirmed() > 10 })

	require.NoError(t, s.Freeze(s.context()))
	want := strconv.Itoa(confirmed())
	s.restart()
	require.Equal(t, want, s.mustRun(`psql "$DATABASE_URL&dbname=template1" -qAt -c 'ALTER DATABASE app CONNECTION LIMIT -1' \
		-c '\connect app' -c 'SELECT count(*) FROM t WHERE n <= `+want+`'`))
}

func TestAFlushAndABackupGetIntoANewDatabaseBesideAFullPool(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for range 97 {
		s.database()
	}
	dial := s.running()[app.DB].dialUnlessFrozen
	require.Error(t, flushAs(s.context(), service.FlushLogins[0], dial))
	require.NoError(t, flushAs(s.context(), service.FlushLogins[1], dial))
	var dump, notes bytes.Buffer
	_, err := s.DumpDatabase(s.context(), &dump, &notes)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)))
	require.NotRegexp(t, "restarts once|lets nobody in", notes.String())
}

func TestATransactionGoesOnAfterAFreezeOrIsToldWhyNot(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const job = `{ echo "ALTER DATABASE app CONNECTION LIMIT 1; SET idle_in_transaction_session_timeout = 500; BEGIN;"
		while echo 'SELECT 1;'; do sleep 0.01; done; } | psql "$DATABASE_URL" -qAt >/data/answers 2>/data/errors`
	s.eval(fmt.Sprintf(`require("child_process").spawn("sh", ["-c", %q], {stdio: "ignore"}).pid`, job))
	eventually(t, "the transaction is open", func() bool {
		answers, _ := os.ReadFile(s.volume[app.Web] + "/answers")
		return len(answers) > 0
	})
	require.NoError(t, s.Freeze(s.context()))
	before, err := os.ReadFile(s.volume[app.Web] + "/answers")
	require.NoError(t, err)
	s.Thaw()
	eventually(t, "the client has more answers, or the reason", func() bool {
		answers, _ := os.ReadFile(s.volume[app.Web] + "/answers")
		reason, _ := os.ReadFile(s.volume[app.Web] + "/errors")
		return len(answers) > len(before)+10 || bytes.Contains(reason, []byte("idle-in-transaction timeout"))
	})
}
