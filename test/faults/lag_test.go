package faults

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
)

const importedRows = 64 << 10 // of a kilobyte, which is more than any log keeps

// laggard is an awake stack with a stopped follower that has missed an import.
type laggard struct {
	*tenant
	home, lagging, other *dev.Node
	before               view
	blocks               os.FileInfo // of the follower's database, before the import
}

func startLaggard(t *testing.T) laggard {
	c := startCluster(t)
	l := laggard{tenant: deployTenant(t, c, "lag", c.Nodes[0]), home: c.Nodes[0]}
	l.sleep()
	l.lagging = l.awaitStandby() // the home's first choice for its next images
	l.other = slices.DeleteFunc(c.Others(l.home), func(n *dev.Node) bool { return n == l.lagging })[0]
	l.before, l.blocks = l.wakeOn(l.home, l.home), l.databaseBlocks(l.lagging)
	l.awaitNoneBehind()

	l.lagging.Signal(syscall.SIGSTOP)
	c.SQL(l.name, fmt.Sprintf("CREATE TABLE imported AS SELECT repeat(md5(n::text), 32) FROM generate_series(1, %d) n", importedRows))
	require.Equal(t, []string{l.lagging.Name}, c.Status(l.name).Behind)
	return l
}

func (l laggard) awaitNoneBehind() {
	l.Eventually("no replica is behind", func() bool { return len(l.Status(l.name).Behind) == 0 })
}

// checkPatched restarts the home, and has the follower serve the import.
func (l laggard) checkPatched() {
	require.True(l.t, os.SameFile(l.blocks, l.databaseBlocks(l.lagging)), "the follower fetched the whole database")
	l.Restart(l.home)
	l.awaitNoneBehind()
	l.proveReplica(l.lagging)
	require.Equal(l.t, fmt.Sprint(importedRows), l.SQL(l.name, "SELECT count(DISTINCT imported) FROM imported"))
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

func TestTakeoverWithALaggingFollower(t *testing.T) {
	t.Parallel()
	l := startLaggard(t)
	l.home.Kill()
	l.lagging.Signal(syscall.SIGCONT)
	l.readSince(time.Now(), l.other)
	l.checkPatched()
}

func TestAFollowerThatWaitsForACopyDoesNotClaimForEachRequest(t *testing.T) {
	t.Parallel()
	const requests = 40
	l := startLaggard(t)
	patching := l.Arm(l.lagging, "replica.patching", "wait")
	l.home.Kill()
	l.lagging.Signal(syscall.SIGCONT)
	reads := []func() (view, bool){l.beginRead(l.other)}
	l.Eventually("the follower is sent what it has missed", func() bool {
		reads = append(reads, l.beginRead(l.lagging))
		return patching.Fired()
	})
	failedClaims := func() int {
		log, err := os.ReadFile(l.lagging.LogPath())
		require.NoError(t, err)
		return len(regexp.MustCompile("without a seal.*replica is behind").FindAll(log, -1))
	}
	before, began := failedClaims(), time.Now()
	for range requests {
		reads = append(reads, l.beginRead(l.lagging))
		time.Sleep(50 * time.Millisecond)
	}
	claims, seconds := failedClaims()-before, int(time.Since(began)/time.Second)
	require.LessOrEqual(t, claims, seconds+2, "a leader's word holds for a second")
	patching.Release()
	for _, read := range reads {
		read()
	}
	l.read(l.lagging)
}

func TestRestartKeepsTheCacheHoweverLongAFollowerLags(t *testing.T) {
	t.Parallel()
	l := startLaggard(t)
	l.home.Stop(l.Context())
	patching := l.Arm(l.lagging, "replica.patching", "wait")
	l.lagging.Signal(syscall.SIGCONT)
	_, answered := l.beginRead(l.other)()
	require.False(t, answered)
	patching.Await()

	waiting := l.beginRead(l.lagging)
	time.Sleep(refusalDeadline - 1500*time.Millisecond) // a claim has given up, and the request has not
	patching.Release()
	waiting()
	require.Equal(t, l.before, l.read(l.lagging), "the app's memory or the cache was lost")
	l.checkPatched()
}

func TestAHomeServesUntilAFollowerHasCaughtUpAndThenLeaves(t *testing.T) {
	t.Parallel()
	l := startLaggard(t)
	patching := l.Arm(l.lagging, "replica.patching", "wait")
	l.lagging.Signal(syscall.SIGCONT)
	patching.Await()
	l.home.Signal(syscall.SIGTERM)
	for began := time.Now(); time.Since(began) < refusalDeadline; time.Sleep(100 * time.Millisecond) {
		require.Equal(t, acknowledged, l.tryWrite(l.other, 16))
	}
	before := l.read(l.other)
	patching.Release()
	<-l.home.Exited()
	require.Equal(t, before, l.readSince(time.Now(), l.other))
	l.checkPatched()
}
