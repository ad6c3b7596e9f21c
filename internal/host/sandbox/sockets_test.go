package sandbox

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/proc"
	"tidewell/internal/host/sandbox/sandboxtest"
)

func TestAnAwakeAppReachesASharedSocketThatWasMadeAnew(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, optDir) {
		return
	}
	require.NoError(t, os.Mkdir("/opt/agent", 0o755))
	requireFollowed(t, "/opt/agent/socket")
	requireFollowed(t, "/opt/agent/beside-its-folder", "/opt/agent")
}

func requireFollowed(t *testing.T, path string, alsoShared ...string) {
	server, err := net.Listen("unix", path)
	require.NoError(t, err)
	box, cell := appCell(t, append(alsoShared, path)...)
	cells := map[*Box]*Cell{box: cell}
	for range 3 {
		require.NoError(t, server.Close())
		woken, err := box.factory.Take() // while the server is away
		require.NoError(t, err)
		defer woken.Close()
		cells[woken], err = woken.Claim(Tenant{User: "app", UID: 8, AppFolder: t.TempDir()})
		require.NoError(t, err)
		defer cells[woken].Close()

		server, err = net.Listen("unix", path)
		require.NoError(t, err)
		for box, cell := range cells {
			require.NoError(t, box.coverReplaced())
			conn, err := net.Dial("unix", proc.Path(cell.Init.PID(), "root")+path)
			require.NoError(t, err)
			require.NoError(t, conn.Close())
			require.False(t, cell.HoldsReplaced(nil), "it needs no boot")
		}
	}
	require.NoError(t, server.Close())
}
