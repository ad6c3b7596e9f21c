//go:build long

package ops

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// requireOwnedByAcme makes new tokens, since a shard that has lost changes revokes its own.
func requireOwnedByAcme(t *testing.T, c *harness.Cluster, names ...string) {
	newToken := func(account string) *harness.Cluster {
		return c.As(c.Tidewell("tokens", "create", "afterwards", "--account", account, "--role", "admin"))
	}
	acme, other := newToken("acme"), newToken("other")
	require.Equal(t, names, listedApps(t, acme))
	require.Empty(t, listedApps(t, other))
	for _, name := range names {
		require.Contains(t, acme.SQL(name, allNotes), "base")
		require.Contains(t, other.Refused("status", name), "another owner")
	}
}

func startWithOwnedApp(t *testing.T) *harness.Cluster {
	c := harness.Start(t, harness.Options{})
	signUp(c, "other")
	signUp(c, "acme").Deploy("hello", harness.NodeApp(t, nil), "--no-start")
	return c
}

func TestAKeptCopyIsOpenedInItsAccount(t *testing.T) {
	t.Parallel()
	c := startWithOwnedApp(t)
	_, knowing, _ := forkHistory(t, c, func() {})
	c.Restart(knowing)
	c.Tidewell("forks", "open", awaitKeptCopy(c).ID, "rescued", "--yes")
	requireOwnedByAcme(t, c, "hello", "rescued")
}

func TestAnAppIsRecoveredInItsAccountAndStaysSuspended(t *testing.T) {
	t.Parallel()
	c := startWithOwnedApp(t)
	c.SQL("hello", "CREATE TABLE notes AS SELECT 'base' AS v")
	c.Tidewell("suspend", "hello")
	lost := c.Others(c.Owner("hello"))
	for _, n := range lost {
		n.Kill()
	}
	c.Eventually("they are removed", func() bool { return c.Command("remove", "--yes", lost[0].Name, lost[1].Name).Run() == nil })
	require.Contains(t, c.Tidewell("recover", "--all", "--yes"), "hello: recovered")
	requireSuspended(t, c, "hello")
	c.Tidewell("resume", "hello")
	requireOwnedByAcme(t, c, "hello")
}

func TestNoScheduleAlarmOrDrainWakesASuspendedApp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec node server.js", "server.js": `
		const fs = require('fs'), began = String(Math.random())
		fs.mkdirSync('/tmp/tidewell', {recursive: true})
		fs.writeFileSync('/tmp/tidewell/wake-at', new Date(Date.now() + 30e3).toISOString())
		require('http').createServer((_, r) => r.end(began)).listen(process.env.PORT)`}), "--cron", "* * * * * /tick")
	began := c.Get(c.Live(), "shop", "/").Body
	c.Tidewell("suspend", "shop")
	suspended := c.Status("shop")
	require.NotZero(t, suspended.NextWake)
	c.Tidewell("drain", suspended.Owner)
	for end := time.Now().Add(65 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) { // a minute has a due time
		require.Empty(t, harness.Processes(suspended.ID))
	}

	c.Tidewell("resume", "shop")
	c.Eventually("its work wakes it", func() bool { return len(harness.Processes(suspended.ID)) > 0 })
	reply := c.GetPatiently(c.Live(), "shop", "/")
	require.Equal(t, http.StatusOK, reply.Status)
	require.Equal(t, began, reply.Body, "it has kept its memory")
}
