package e2e

import (
	_ "embed"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

//go:embed testdata/home_sockets.py
var homeSocketsSource string

func TestSocketsInTheHome(t *testing.T) {
	runTogether(t, map[string]scenario{
		"sleeps":   socketsWakeOnEachReplica,
		"boots":    aBootFindsNoDeadSocket,
		"commands": commandsFindOnlyLiveSockets,
	})
}

func deployHomeSockets(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 app.py", "app.py": homeSocketsSource}))
	require.Equal(t, "1", notesAt(c, name, "/count"))
}

func socketsWakeOnEachReplica(t *testing.T, c *harness.Cluster, name string) {
	deployHomeSockets(t, c, name)
	c.Sleep(name)
	require.Equal(t, "2", notesAt(c, name, "/count"))
	c.Tidewell("move", name, c.Others(c.Owner(name))[0].Name)
	require.Equal(t, "3", notesAt(c, name, "/count"))
}

func aBootFindsNoDeadSocket(t *testing.T, c *harness.Cluster, name string) {
	deployHomeSockets(t, c, name)
	deployHomeSockets(t, c, name)
	c.Sleep(name)
	deployHomeSockets(t, c, name)
	c.Get(c.Live(), name, "/crash")
	require.Equal(t, "1", notesAt(c, name, "/count"))
	require.NotContains(t, c.Tidewell("logs", name), "already in use")
}

func commandsFindOnlyLiveSockets(t *testing.T, c *harness.Cluster, name string) {
	deployHomeSockets(t, c, name)
	c.Sleep(name)
	for range 2 {
		c.Tidewell("run", name, "--", "/usr/bin/python3", "-c", "import socket; socket.socket(socket.AF_UNIX).bind('/data/own')")
	}
	require.Equal(t, "2", notesAt(c, name, "/count"))
}
