package faults

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
)

// The home goes while a follower lacks more than any log keeps, so nothing commits until that has caught up.
func TestTakeoverWithALaggingFollower(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "restart": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			home := c.Nodes[0]
			a := deployTenant(t, c, "lag", home)
			a.wakeOn(home, home)
			a.sleep()
			lagging := a.awaitStandby() // the home's first choice for its next images
			other := a.Others(home)[0]
			if other == lagging {
				other = a.Others(home)[1]
			}
			before, blocks := a.wakeOn(home, home), a.databaseBlocks(lagging)
			require.Empty(t, c.Status(a.name).Behind)

			lagging.Signal(syscall.SIGSTOP)
			const importMB = 64
			c.SQL(a.name, fmt.Sprintf("CREATE TABLE imported AS SELECT repeat(md5(n::text), 32) FROM generate_series(1, %d) n", importMB<<10))
			require.Equal(t, []string{lagging.Name}, c.Status(a.name).Behind)

			home.Signal(signal)
			<-home.Exited()
			lagging.Signal(syscall.SIGCONT)
			after := a.readSince(time.Now(), other)
			if signal == syscall.SIGTERM {
				require.Equal(t, before, after, "the app's memory or the cache was lost")
			}
			require.True(t, os.SameFile(blocks, a.databaseBlocks(lagging)), "the follower fetched the whole database")

			c.Restart(home)
			c.Eventually("no replica is behind", func() bool { return len(c.Status(a.name).Behind) == 0 })
			a.proveReplica(lagging)
			require.Equal(t, fmt.Sprint(importMB<<10), c.SQL(a.name, "SELECT count(DISTINCT imported) FROM imported"))
		})
	}
}

// databaseBlocks returns the file of a node's replica. It is held open, so that no other can get its number.
func (a *tenant) databaseBlocks(n *dev.Node) os.FileInfo {
	paths := glob(a.t, a.machineDir(n), "db", "blocks.*")
	require.Len(a.t, paths, 1)
	file, err := os.Open(paths[0])
	require.NoError(a.t, err)
	a.t.Cleanup(func() { file.Close() })
	info, err := file.Stat()
	require.NoError(a.t, err)
	return info
}
