//go:build long

package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func pgBossFolder(t *testing.T, version string) string {
	dir := queueFolder(t, "pgboss")
	harness.WriteFiles(t, dir, map[string]string{"package.json": `{"private": true, "dependencies": {"pg-boss": "` + version + `"}}`})
	output, err := exec.Command("npm", "install", "--prefix", dir, "--omit=optional", "--prefer-offline", "--no-audit").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return dir
}

func TestPGBossSleepsBetweenItsJobs(t *testing.T) {
	scenarios := map[string]scenario{}
	for _, version := range []string{"10.0.0", "10.4.2", "11.1.2", "12.45.0"} {
		suffix := strings.ReplaceAll(version, ".", "-")
		scenarios["jobs-"+suffix] = func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pgBossFolder(t, version), "--idle", "3s")
			jobsRunOnceAndOnTime(t, c, name, "a pg-boss job is running")
			require.NotContains(t, c.Tidewell("logs", name), "pg-boss error")

			c.SQL(name, `UPDATE pgboss.job SET state = 'created', data = '{"name": "again", "work": 0}' WHERE data->>'name' = 'long'`)
			awaitLog(c, name, "ended again")
		}
		scenarios["rule-"+suffix] = func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pgBossFolder(t, version), "--idle", "3s")
			c.Get(c.Live(), name, "/schedule?name=nightly&work=0&delay=110")
			awaitState(c, name, app.Asleep)
			require.Empty(t, starts(t, c, name, "nightly"))
			awaitLog(c, name, "ended nightly")
			awaitState(c, name, app.Asleep)
			require.Len(t, starts(t, c, name, "nightly"), 1)
			t.Log("milliseconds late:", starts(t, c, name, "nightly"))
		}
	}
	runTogether(t, scenarios)
}

func TestADelayedJobRunsOnTimeThoughItsHomeHasDied(t *testing.T) {
	t.Parallel()
	for name, folder := range map[string]func(*testing.T) string{
		"pgboss": func(t *testing.T) string { return pgBossFolder(t, "12.45.0") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			c.Deploy(name, folder(t), "--idle", "3s")
			for _, job := range []string{"alive", "dead"} {
				c.Get(c.Live(), name, "/add?work=0&delay=45&name="+job)
				home := c.Owner(name)
				awaitState(c, name, app.Asleep)
				if job == "dead" {
					time.Sleep(time.Until(c.Status(name).NextWake) - time.Second) // too late for the others to hear of it
					home.Kill()
				}
				c.Eventually("the job has run", func() bool { // the log is the home's
					log, _ := c.Command("logs", name).Output()
					return strings.Contains(string(log), "ended "+job)
				})
				late := starts(t, c, name, job)
				t.Log("milliseconds late with the home", job, late)
				require.Len(t, late, 1)
				require.Less(t, late[0], 5000)
			}
		})
	}
}
