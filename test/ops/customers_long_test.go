//go:build long

package ops

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestACrashKeepsTheUsageOfAStackThatNeverSlept(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "1h")
	for _, n := range c.Nodes {
		count(t, c, n)
	}
	c.Eventually("it has been awake for over a minute", func() bool {
		time.Sleep(time.Second)
		return usageOf(t, c).Awake > 70*time.Second
	})
	got, _ := count(t, c, c.Nodes[0])
	require.Equal(t, counters{4, 4, 4}, got)
	c.Owner("hello").Kill()
	c.GetPatiently(c.Live(), "hello", "/")
	after := usageOf(t, c)
	require.Greater(t, after.Awake, time.Minute)
	require.EqualValues(t, 4, after.Requests, "three that were recorded, and one since")
}

func TestTokensFromBeforeCeilingsKeepWorking(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "c14f7b6")})
	folder := harness.NodeApp(t, nil)
	u := customer{t, c, c.Tidewell("tokens", "create", "ci", "--app", "hello"), c.Nodes[0]}
	u.may("deploy", "hello", folder, "--memory", "8G")

	// The home records usage while the other replicas are of the earlier release.
	upgraded := harness.Binary(t, false)
	home := c.Owner("hello")
	for _, n := range c.Nodes {
		n.Argv[0] = upgraded
	}
	c.Restart(home)
	c.Binary = upgraded
	c.GetPatiently(home, "hello", "/")
	require.Equal(t, home, c.Owner("hello"))
	time.Sleep(65 * time.Second)
	c.SQL("hello", "create table committed_by_older_replicas ()")
	for _, n := range c.Others(home) {
		c.Restart(n)
	}

	u.may("deploy", "hello", folder, "--memory", "8G")
	require.Zero(t, settingsOf(t, c, "hello").CPUs)
	u.mayNot("over the token's ceiling of 4GiB", "deploy", "hello", folder, "--memory", "9G")
	c.Tidewell("tokens", "set", "ci", "--memory", "16G", "--cpus", "3")
	require.Contains(t, u.may("deploy", "hello", folder, "--memory", "9G"), "CPU limit is now 3")
}
