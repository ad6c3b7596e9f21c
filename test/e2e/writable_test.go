package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// shellServer runs each request's body as a script, in the app's own sandbox.
const shellServer = `
require('http').createServer(async (request, response) => {
	let script = '';
	for await (const piece of request) script += piece;
	require('child_process').exec(script, (error, out, errors) => response.end(out + errors));
}).listen(process.env.PORT)`

func startShell(t *testing.T, folder string, flags ...string) (*harness.Cluster, func(script string) (output, wake string)) {
	c := harness.Start(t, harness.Options{})
	c.Deploy("shell", folder, flags...)
	return c, func(script string) (string, string) {
		t.Helper()
		reply, err := harness.Send(c.Context(), c.Live(), http.MethodPost, "shell", "/", script)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, reply.Status, reply.Body)
		return strings.TrimSpace(reply.Body), reply.Wake()
	}
}

func cachingApp(t *testing.T) string {
	return harness.Folder(t, map[string]string{
		"Procfile": "web: node server.js", "server.js": shellServer, "uploads/keep": "", "tmp/keep": "",
		".next/page.html": "built", ".next/removed": "built", ".next/old/a": "built", ".next/emptied/a": "built", ".next/same": "built",
	})
}

func TestCachesInTheAppsFolderLastUntilItsNextBoot(t *testing.T) {
	t.Parallel()
	folder := cachingApp(t)
	require.NoError(t, os.Symlink("/etc", filepath.Join(folder, "cache")))
	c, sh := startShell(t, folder)
	c.Deploy("twin", folder)
	const listing = `find .next tmp -mindepth 1 -printf '%p %y %m %u %l %T@\n' -type f -printf '%n\n' -exec md5sum {} \; | sort`
	built, _ := sh(listing)

	c.Sleep("shell") // with nothing written yet
	out, wake := sh(`set -e; cd .next
		printf fresh >page.html; rm removed; rm -r old emptied; mkdir emptied cache; echo b >emptied/b
		head -c 3000000 /dev/urandom >cache/image; ln cache/image linked; ln -s page.html alias; chmod 400 cache/image; mkfifo pipe
		printf x >"$(printf 'odd\377\nname')"; truncate -s 1M sparse; echo pid >../tmp/pid
		mkfifo /tmp/go /tmp/gone; exec 3>>open.log 4<page.html; echo before >&3
		(read word </tmp/go; echo after >&3; cat <&4 >&3; echo >/tmp/gone) >/dev/null 2>&1 &`)
	require.Equal(t, "image", wake)
	require.Empty(t, out)
	changed, _ := sh(listing)
	require.NotContains(t, changed, "emptied/a")
	for _, pause := range [][]string{{"sleep", "shell"}, {"sleep", "shell"}, {"move", "shell", c.Others(c.Owner("shell"))[0].Name}} {
		c.Tidewell(pause...)
		out, wake = sh(listing)
		require.Equal(t, "image", wake, c.Status("shell").Details)
		require.Equal(t, changed, out)
	}
	out, _ = sh(`echo >/tmp/go; read word </tmp/gone; cat .next/open.log`)
	require.Equal(t, "before\nafter\nfresh", out)

	out, _ = sh(`touch uploads/new new cache/new; ls /run/layers`)
	require.Equal(t, 3, strings.Count(out, "Read-only file system"), out)
	require.Contains(t, out, "Permission denied")
	require.Equal(t, "built", c.Tidewell("run", "twin", "--", "cat", ".next/page.html"))

	out, _ = sh(`head -c 100000000 /dev/urandom >.next/cache/huge`)
	require.Contains(t, out, "No space left")
	full, _ := sh(listing)
	c.Sleep("shell")
	out, wake = sh(listing)
	require.Equal(t, "image", wake, c.Status("shell").Details)
	require.Equal(t, full, out)

	c.Deploy("shell", folder)
	out, _ = sh(listing)
	require.Equal(t, built, out)
}

func TestALibraryInAWritableFolderNeverWakesOnOtherBytes(t *testing.T) {
	t.Parallel()
	folder := cachingApp(t)
	library, err := os.ReadFile("/usr/lib/x86_64-linux-gnu/libm.so.6")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "tmp/lib.so"), library, 0o644))
	c, sh := startShell(t, folder)
	sh(`cp tmp/lib.so .next; for dir in tmp .next; do LD_PRELOAD=$dir/lib.so sleep 1000 >/dev/null 2>&1 & until grep -q $dir/lib.so /proc/$!/maps; do :; done; done`)
	c.Sleep("shell")
	out, wake := sh(`grep -l '/app/.*/lib.so' /proc/*/maps 2>/dev/null | wc -l`)
	require.Equal(t, "image", wake)
	require.Equal(t, "2", out)

	// An overlay goes on showing a mapping the bytes from before a change.
	out, _ = sh(`echo more >>tmp/lib.so`)
	require.Empty(t, out)
	c.Sleep("shell")
	require.Contains(t, c.Tidewell("status", "shell"), "/app/tmp/lib.so, which is mapped and has been changed")
	_, wake = sh(`true`)
	require.Equal(t, "cold", wake)
}

func TestOtherFoldersAreWritableIfNamed(t *testing.T) {
	t.Parallel()
	c, sh := startShell(t, cachingApp(t), "--writable", "uploads")
	out, _ := sh(`touch uploads/new`)
	require.Empty(t, out)
	require.Contains(t, c.Refused("settings", "shell", "--writable", "absent"), "no folder of the app")
	require.Contains(t, c.Refused("settings", "shell", "--writable", "../etc"), "bad writable folders")

	c.Tidewell("settings", "shell", "--writable", ".")
	sh(`mkdir made; echo kept >made/file`)
	c.Sleep("shell")
	out, wake := sh(`cat made/file`)
	require.Equal(t, []string{"kept", "image"}, []string{out, wake})

	c.Tidewell("settings", "shell", "--writable", "none")
	out, _ = sh(`touch .next/new uploads/new`)
	require.Equal(t, 1, strings.Count(out, "Read-only file system"), out)
}
