package compat

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer/peertest"
	"tidewell/test/harness"
)

func TestOutboundConnectionIsResetAtOnce(t *testing.T) {
	t.Parallel()
	if !peertest.InOwnNetwork(t) {
		return
	}
	const outside = "203.0.113.1"
	run(t, ".", "ip", "address", "add", outside+"/32", "dev", "lo")
	listener, err := net.Listen("tcp", outside+":0")
	require.NoError(t, err)
	defer listener.Close()
	ended := make(chan struct{}, 2)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.WriteString(conn, "connected")
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
			ended <- struct{}{}
		}
	}()
	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--allow-range", outside + "/32"}})
	d := deploy(t, c, "caller", nodeFolder(t, "habits"), "-e", "OUTSIDE=tcp://"+listener.Addr().String())
	for range 2 {
		d.get("/outbound")
		require.Equal(t, "connected", d.habits().Outbound)
		d.sleep()
		d.Eventually("the far side is told", func() bool { return len(ended) == 1 })
		<-ended
		d.wake("/")
		d.Eventually("the app is told, without writing", func() bool { return d.habits().Outbound == "ECONNRESET" })
	}
}

func TestChangedSystemFileIsAColdStartOnlyIfItIsHeldOpen(t *testing.T) {
	t.Parallel()
	system := harness.TempDir(t)
	library, archive := filepath.Join(system, "libextra.so"), filepath.Join(system, "extra.jar")
	install := func(from, to string) { run(t, system, "install", from, to) } // a new file, as a package manager makes
	install("/lib/x86_64-linux-gnu/libz.so.1", library)
	install("/usr/bin/true", archive)
	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--share", system}})
	dir := source(t, "ticker")
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: LD_PRELOAD=" + library + " exec /usr/bin/python3 server.py 9<" + archive + "\n"})
	d := deploy(t, c, "upgraded", dir)
	wakeAfterChange := func(file string) string {
		d.sleep()
		d.wake("/")
		d.sleep()
		install("/lib/x86_64-linux-gnu/libm.so.6", file)
		return d.GetPatiently(d.Live(), d.name, "/").Wake()
	}
	require.Equal(t, "cold", wakeAfterChange(archive))
	require.Contains(t, d.Status(d.name).Details[app.Web].Note, filepath.Base(archive))
	require.Equal(t, "image", wakeAfterChange(library), "the node keeps a copy of what is mapped")
}

func TestAnOpenSystemFileIsKnownByItsContent(t *testing.T) {
	t.Parallel()
	system := harness.TempDir(t)
	sizes := map[string]string{"small": "9", "large": "257M"}
	install := func(name, content string) {
		harness.WriteFiles(t, system, map[string]string{"new": content})
		run(t, system, "truncate", "--size", sizes[name], "new")
		run(t, system, "touch", "--date=@1", "new")
		run(t, system, "install", "--preserve-timestamps", "new", name)
	}
	install("small", "version 1")
	install("large", "version 1")
	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--share", system}})
	dir := source(t, "ticker")
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: exec /usr/bin/python3 server.py 8<" + system + "/small 9<" + system + "/large\n"})
	d := deploy(t, c, "tables", dir)
	wakeAfter := func(name, content string) string {
		d.sleep()
		install(name, content)
		return d.GetPatiently(d.Live(), d.name, "/").Wake()
	}
	for name := range sizes {
		require.Equal(t, "image", wakeAfter(name, "version 1"), name)
		require.Equal(t, "cold", wakeAfter(name, "version 2"), name)
	}
}

func TestUnsupportedStateSleepsByACleanStop(t *testing.T) {
	t.Parallel()
	dir := source(t, "ticker")
	harness.WriteFiles(t, dir, map[string]string{
		"Procfile": "web: /usr/bin/python3 main.py\n",
		"main.py":  "import socket\nroutes = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)\nimport server\n",
	})
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "odd", dir)
	d.sleep()
	require.Contains(t, d.Tidewell("status", d.name), "a netlink socket")
	require.Equal(t, "cold", d.GetPatiently(d.Live(), d.name, "/").Wake())
}

// restartWith restarts the node in a mount namespace where a file of /proc reads otherwise.
func (d deployed) restartWith(t *testing.T, path, pattern, replacement string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	changed, n := filepath.Join(d.Dir, filepath.Base(path)), d.Nodes[0]
	require.NoError(t, os.WriteFile(changed, regexp.MustCompile(pattern).ReplaceAll(text, []byte(replacement)), 0o644))
	n.Argv = slices.Concat([]string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" ` + path + ` && exec "$@"`, changed}, n.Argv)
	d.Restart(n)
}

func TestAnotherKernelBuildOrMicrocodeKeepsTheImages(t *testing.T) {
	t.Parallel()
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "moved", nodeFolder(t, "habits"))
	defer showLogsOnFailure(t, d.Cluster, d.name)
	d.get("/session")
	d.sleep()
	d.restartWith(t, "/proc/sys/kernel/version", `^#`, "#9")
	d.wake("/session")
	d.sleep()
	d.restartWith(t, "/proc/cpuinfo", `(?m)^flags\s*:`, "$0 md_clear2")
	d.wake("/session")
}

func TestAnEarlierKernelSeriesIsAColdStart(t *testing.T) {
	t.Parallel()
	const reason = "saved on kernel 99."
	c := harness.Start(t, harness.Options{Nodes: 1})
	d := deploy(t, c, "moved", nodeFolder(t, "habits"))
	defer showLogsOnFailure(t, d.Cluster, d.name)
	n, argv := d.Nodes[0], d.Nodes[0].Argv
	d.restartWith(t, "/proc/sys/kernel/osrelease", `^\d+`, "99")
	d.SQL(d.name, "CREATE TABLE kept AS SELECT 7 AS n")
	d.get("/session")
	d.sleep()
	n.Argv = argv
	d.Restart(n)

	reply := d.GetPatiently(n, d.name, "/session")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.Equal(t, "7", d.SQL(d.name, "SELECT n FROM kept"))
	details := d.Status(d.name).Details
	for _, part := range app.Parts {
		require.Contains(t, details[part].Note, reason, part)
	}
	require.Contains(t, d.Tidewell("status", d.name), reason)
	d.sleep()
	require.Contains(t, d.Tidewell("status", d.name), reason, "a boot ahead sleeps before anyone has looked")
	d.wake("/session")
	d.sleep()
	require.NotContains(t, d.Tidewell("status", d.name), reason)
}
