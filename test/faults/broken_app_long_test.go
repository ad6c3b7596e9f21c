//go:build long

package faults

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/wait"
	"tidewell/test/harness"
)

const mapsALibrary = `import http.server, mmap, os
library = open(os.environ['LIBRARY'], 'rb')
mapped = mmap.mmap(library.fileno(), 0, prot=mmap.PROT_READ)
http.server.ThreadingHTTPServer(('127.0.0.1', int(os.environ['PORT'])), http.server.SimpleHTTPRequestHandler).serve_forever()`

// The next home lacks a file of the app's, so the app neither wakes nor boots there.
func TestAnAppThatFailsAfterAHandOverIsRefusedInTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, via := c.Nodes[0], c.Nodes[1]
	shared := harness.TempDir(t)
	require.NoError(t, os.Chmod(shared, 0o755))
	library := filepath.Join(shared, "library")
	require.NoError(t, os.WriteFile(library, make([]byte, 8192), 0o644))
	home.Argv = append(home.Argv, "--share", shared)
	c.Restart(home)
	folder := harness.Folder(t, map[string]string{"Procfile": "web: exec /usr/bin/python3 server.py", "server.py": mapsALibrary})
	c.Deploy("shop", folder, "--node", home.Name, "--idle", "1h", "-e", "LIBRARY="+library)

	var visitors sync.WaitGroup
	defer visitors.Wait()
	ctx, stop := context.WithCancel(c.Context())
	defer stop()
	visitors.Go(func() {
		for wait.For(ctx, 20*time.Millisecond) {
			_, _ = harness.Send(ctx, via, http.MethodGet, "shop", "/", "")
		}
	})
	home.Stop(c.Context())
	time.Sleep(12 * time.Second) // for which the hand-over is remembered
	asked := time.Now()
	require.Equal(t, http.StatusServiceUnavailable, c.Get(via, "shop", "/").Status)
	require.Less(t, time.Since(asked), 5*time.Second)
}
