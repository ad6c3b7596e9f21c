package compat

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAnOpenDatabaseMovesWithItsImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	d := deploy(t, c, "pool", source(t, "pool"))
	for _, to := range c.Others(c.Owner(d.name)) {
		d.Tidewell("move", d.name, to.Name)
		d.sleep()
		require.Equal(t, "database is locked", d.wake("/").Body)
	}
}

func TestAnOpenDatabaseKeepsItsImageAfterATakeoverOnTheSameMachine(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	d := deploy(t, c, "pool", source(t, "pool"))
	former := c.Owner(d.name)
	former.Signal(syscall.SIGSTOP) // it keeps the volume's device
	defer former.Signal(syscall.SIGCONT)
	c.Eventually("the node has stopped", func() bool { return harness.IsPaused(former) })
	c.GetPatiently(c.Others(former)[0], d.name, "/")
	for range 2 {
		d.sleep()
		require.Equal(t, "database is locked", d.wake("/").Body)
	}
}

// SQLite tells by device and inode number that two connections have the same file.
func TestSQLiteConnectionsFromBeforeAndAfterASleepExcludeEachOther(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	d, neighbour := deploy(t, c, "pool", source(t, "pool")), deploy(t, c, "neighbour", source(t, "pool"))
	for range 3 {
		// Left to itself, the kernel gives a mount the lowest free device number.
		d.sleep()
		neighbour.sleep()
		d, neighbour = neighbour, d
		for _, woken := range []deployed{d, neighbour} {
			require.Equal(t, "database is locked", woken.wake("/").Body)
		}
	}
}

func TestDataKeepsItsDeviceNumberWhileItIsEmpty(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	d := deploy(t, c, "empty", harness.Folder(t, map[string]string{"Procfile": "web: python3 -m http.server $PORT\n"}))
	device := func() string { return d.Tidewell("run", d.name, "--", "stat", "-c", "%d", "/data") }
	first := device()
	d.sleep()
	d.wake("/")
	require.Equal(t, first, device())
}
