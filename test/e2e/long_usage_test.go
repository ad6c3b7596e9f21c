//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/test/harness"
)

// Nothing asks for the usage before the kill, since that would commit it.
func TestAKillLosesAtMostAMinuteOfUsage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	deployMeter(t, c, "shop")
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "x"}), "--static", ".", "--node", c.Owner("shop").Name)
	c.Sleep("shop")
	home, before, began := c.Owner("shop"), usageOf(t, c, "shop"), time.Now()
	for range 10 {
		c.Get(home, "shop", "/")
		c.Get(home, "site", "/")
	}
	time.Sleep(time.Minute)
	home.Kill()
	awake := time.Since(began)
	c.GetPatiently(c.Live(), "shop", "/")
	c.Sleep("shop")
	c.Restart(home)
	after := usageOf(t, c, "shop")
	assert.Equal(t, []int64{11, 2}, []int64{after.Requests - before.Requests, after.Wakes - before.Wakes})
	assert.Greater(t, after.AwakeSeconds-before.AwakeSeconds, (awake - time.Minute).Seconds())
	assert.Less(t, after.AwakeSeconds-before.AwakeSeconds, time.Since(began).Seconds())
	assert.EqualValues(t, 10, usageOf(t, c, "site").Requests)

	c.Restart(c.Nodes...)
	assert.Equal(t, after, usageOf(t, c, "shop"))
}
