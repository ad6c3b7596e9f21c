package group_test

import (
	"testing"
	"time"
)

func TestMachinesThatWereAllGivenUpButAreWholeComeBack(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		time.Sleep(time.Minute)
		for id := range c.nodes {
			c.host(id).Damaged(testGroup)
		}
		c.requireDormant()
		c.write(2, 3, 1)
		c.requireRecords(2, 4)
	})
}
