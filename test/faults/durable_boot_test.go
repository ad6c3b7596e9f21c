package faults

import (
	"fmt"
	"testing"
)

// A node that opened a file of its own volume during a collection would stand still for good.
func TestANodeBootsManyDurableCachesWhileItCollectsGarbage(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	home.Argv = append([]string{"env", "GOGC=5", "GOMAXPROCS=1"}, home.Argv...)
	c.Restart(home)
	for i := range 2 {
		name := fmt.Sprint("queue", i)
		c.Deploy(name, tallyFolder(t), "--node", home.Name, "-e", "LABEL=first", "--redis", "durable")
		a := newTenant(t, c, name)
		a.writeAndRead(home)
		for _, n := range c.Nodes {
			n.Kill()
		}
		c.Restart(c.Nodes...)
		a.writeAndRead(home)
	}
}
