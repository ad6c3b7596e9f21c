//go:build long

package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestJobsAndScheduledCalls(t *testing.T) {
	runTogether(t, map[string]scenario{"bullmq": bullMQRunsJobs, "sidekiq": sidekiqRunsJobs, "calls": scheduledCallsAreShown, "commands": scheduledCommandsRun})
}

func queueFolder(t *testing.T, queue string) string {
	dir := harness.TempDir(t)
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/"+queue)))
	return dir
}

func bullMQFolder(t *testing.T) string {
	dir := queueFolder(t, "bullmq")
	output, err := exec.Command("npm", "install", "--prefix", dir, "--omit=optional", "--prefer-offline", "--no-audit").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return dir
}

func bullMQRunsJobs(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, bullMQFolder(t), "--idle", "3s")
	jobsRunOnceAndOnTime(t, c, name, "a BullMQ job is running")

	c.Get(c.Live(), name, "/repeat?every=30")
	for ticks := 1; ticks <= 3; ticks++ { // the first is at once
		c.Eventually("the job repeats", func() bool { return len(starts(t, c, name, "tick")) == ticks })
		awaitState(c, name, app.Asleep)
	}
	requireOnTime(t, starts(t, c, name, "tick"))
}

func sidekiqRunsJobs(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, queueFolder(t, "sidekiq"), "--idle", "3s")
	jobsRunOnceAndOnTime(t, c, name, "a Sidekiq job is running")
}

func jobsRunOnceAndOnTime(t *testing.T, c *harness.Cluster, name, reason string) {
	c.Get(c.Live(), name, "/add?name=long&work=40&delay=0")
	c.Eventually(reason, func() bool { return c.Status(name).AwakeBecause == reason })
	awaitState(c, name, app.Asleep)
	require.Contains(t, c.Tidewell("logs", name), "ended long")

	// This sleep outlasts the record that Sidekiq keeps of its process.
	c.Get(c.Live(), name, "/add?name=later&work=15&delay=100")
	awaitState(c, name, app.Asleep)
	require.Empty(t, starts(t, c, name, "later"))
	awaitLog(c, name, "began later")
	awaitState(c, name, app.Asleep)
	log := c.Tidewell("logs", name)
	require.Contains(t, log, "ended later")
	require.Equal(t, 1, strings.Count(log, "worker booted"), log)
	require.Len(t, starts(t, c, name, "long"), 1)
	require.Len(t, starts(t, c, name, "later"), 1)
	requireOnTime(t, starts(t, c, name, "later"))
}

// starts returns how many milliseconds late each run of a job began.
func starts(t *testing.T, c *harness.Cluster, name, job string) (late []int) {
	for _, match := range regexp.MustCompile(`began `+job+` (-?\d+)`).FindAllStringSubmatch(c.Tidewell("logs", name), -1) {
		ms, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		late = append(late, ms)
	}
	return late
}

func requireOnTime(t *testing.T, late []int) {
	t.Log("milliseconds late:", late)
	for _, ms := range late {
		require.Less(t, ms, 10_000)
	}
}

func scheduledCallsAreShown(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, scribeFolder(t, "web: node web.js"), "--cron", "* * * * * /fine", "--cron", "* * * * * /broken")
	c.Eventually("both calls have ended", func() bool { return len(c.Status(name).Calls) == 2 })
	for _, verb := range []string{"status", "logs"} {
		shown := c.Tidewell(verb, name)
		require.Regexp(t, `GET /fine, due .* succeeded after .*: 200 OK`, shown)
		require.Regexp(t, `GET /broken, due .* failed after .*: the app answered 500`, shown)
	}
}

func scheduledCommandsRun(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, scribeFolder(t, "web: node web.js"), "--idle", "1s", "-e", "WORD=seen",
		"--cron", `* * * * * sleep 8; echo "$WORD  twice" | tee /data/ran`, "--cron", "* * * * * printf broken >&2; exit 3")
	awaitState(c, name, app.Asleep)
	awaitLog(c, name, "succeeded after")
	awaitState(c, name, app.Asleep)
	log := c.Tidewell("logs", name)
	require.Regexp(t, `cron +seen  twice`, log)
	require.Regexp(t, `cron +broken`, log)
	for _, shown := range []string{log, c.Tidewell("status", name)} {
		require.Regexp(t, `/data/ran", due .* succeeded after`, shown)
		require.Regexp(t, `exit 3", due .* failed after .*status 3`, shown)
	}
	require.Equal(t, "seen  twice", c.Tidewell("run", name, "--", "cat", "/data/ran"))
}
