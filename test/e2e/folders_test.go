package e2e

import (
	"bufio"
	_ "embed"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

//go:embed testdata/folders.py
var foldersSource string

func TestWritableFolders(t *testing.T) {
	runTogether(t, map[string]scenario{
		"lasting":   persistedFilesLast,
		"changing":  noChangeOfTheListLosesAFile,
		"following": eachReleaseSeesItsOwnFiles,
		"held":      aFileThatIsOpenForWritingLosesNoWrite,
		"stopped":   aBrokenReleaseDoesNotReplaceAStoppedOne,
	})
}

type folderVisit struct {
	Rows, Lines int
	Files       map[string]string
	Cached      string
}

func persistedFilesLast(t *testing.T, c *harness.Cluster, name string) {
	folder := harness.Folder(t, map[string]string{
		"Procfile": "web: /usr/bin/python3 app.py", "app.py": foldersSource, "tidewell.toml": "persist = [\"uploads/\"]\r\nscratch = [\"var/cache\"]\r\n",
		"uploads/logo": "first", "uploads/db/.keep": "", "var/cache/seed": "warm",
	})
	want := folderVisit{Files: map[string]string{"logo": "first"}, Cached: "warm"}
	visit := func(lines int) string {
		t.Helper()
		var got folderVisit
		reply := c.GetPatiently(c.Live(), name, "/visit")
		reply.JSON(t, &got)
		want.Rows, want.Lines = want.Rows+1, lines
		require.Equal(t, want, got, c.Tidewell("logs", name))
		return reply.Wake()
	}
	c.Deploy(name, folder)
	visit(1)
	c.Sleep(name)
	require.Equal(t, "image", visit(2))
	c.Tidewell("move", name, c.Others(c.Owner(name))[0].Name)
	visit(3)

	inData(c, name, "printf mine >/app/uploads/photo; ! touch /app/other")
	harness.WriteFiles(t, folder, map[string]string{"uploads/photo": "shipped", "var/cache/seed": "newer"})
	require.Contains(t, deployOutput(t, c, name, folder), "/app/uploads/photo")
	want.Files["photo"], want.Cached = "mine", "newer"
	visit(1)
	require.Equal(t, "shipped", inData(c, name, "cat .persisted/.from-release/app/uploads/photo"))

	backup, backedUp := backUp(t, c, name), want.Rows
	c.Tidewell("rollback", name)
	want.Cached = "warm"
	visit(1)
	inData(c, name, "rm /app/uploads/photo")
	c.Tidewell("restore", name, backup, "--yes")
	want.Rows = backedUp
	visit(1)
}

func eachReleaseSeesItsOwnFiles(t *testing.T, c *harness.Cluster, name string) {
	release := func(prices, migrate string) string {
		return siteFolder(t, map[string]string{"Procfile": "web: node site.js\nrelease: " + migrate, "content/prices": prices,
			"site.js": `require("http").createServer((_, response) => response.end(require("fs").readFileSync("content/prices"))).listen(process.env.PORT)`})
	}
	c.Deploy(name, release("first", "true"), "--persist", "content", "--overlap")
	require.Contains(t, c.Refused("deploy", name, release("failed", "touch content/lock; false")), "release command")
	require.Equal(t, "first", c.GetPatiently(c.Live(), name, "/").Body)

	deploy := c.Command("deploy", name, release("second", "echo migrating; sleep 1"))
	deploy.Stderr = nil
	said, err := deploy.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, deploy.Start())
	listed := ""
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if lines.Text() == "migrating" {
			listed = inData(c, name, "ls /app/content")
		}
	}
	require.NoError(t, deploy.Wait())
	require.Equal(t, []string{"prices"}, strings.Fields(listed))
	require.Equal(t, "second", c.GetPatiently(c.Live(), name, "/").Body)
}

func aFileThatIsOpenForWritingLosesNoWrite(t *testing.T, c *harness.Cluster, name string) {
	// The app holds its file open from its start, and leaves a mark if the name ever leads elsewhere.
	const source = `const fs = require("fs"), held = fs.openSync("content/db", "a")
setInterval(() => fs.statSync("content/db", {throwIfNoEntry: false})?.ino == fs.fstatSync(held).ino || fs.writeFileSync("/data/displaced", ""), 10)
require("http").createServer((request, response) => {
	if (request.url == "/write") fs.writeSync(held, "+row"), fs.fsyncSync(held)
	response.end(fs.readFileSync("content/db"))
}).listen(process.env.PORT)`
	release := func(db, migrate string) string {
		return siteFolder(t, map[string]string{"Procfile": "web: node site.js\nrelease: " + migrate, "content/db": db, "site.js": source})
	}
	c.Deploy(name, release("first", "true"), "--persist", "content", "--overlap", "--idle", "10m")
	c.Deploy(name, release("second", "sleep 1"))
	require.Contains(t, c.Refused("deploy", name, release("failed", "sleep 1; false")), "release command")
	require.Equal(t, "second+row", c.GetPatiently(c.Live(), name, "/write").Body)
	c.Deploy(name, release("third", "true"))
	require.Equal(t, "second+row", c.GetPatiently(c.Live(), name, "/").Body)
	require.NotContains(t, inData(c, name, "ls /data"), "displaced")
}

func aBrokenReleaseDoesNotReplaceAStoppedOne(t *testing.T, c *harness.Cluster, name string) {
	release := func(status string) string {
		return siteFolder(t, map[string]string{"content/status": status, "site.js": `require("http").createServer((request, response) =>
response.writeHead(request.url == "/" ? +require("fs").readFileSync("content/status") : 404).end()).listen(process.env.PORT)`})
	}
	c.Deploy(name, release("200"), "--persist", "content", "--no-start")
	require.Contains(t, c.Refused("deploy", name, release("500")), "500")
	require.Equal(t, "200", inData(c, name, "cat /app/content/status"))
}

func deployOutput(t *testing.T, c *harness.Cluster, args ...string) string {
	t.Helper()
	output, err := c.Command(append([]string{"deploy"}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func noChangeOfTheListLosesAFile(t *testing.T, c *harness.Cluster, name string) {
	folder := siteFolder(t, map[string]string{"media/.keep": "", "media/a b/shipped": "the first file, while the old version runs"})
	c.Deploy(name, folder)
	require.Contains(t, c.Refused("deploy", name, folder, "--persist", "site.js"), "only a folder")
	c.Deploy(name, folder, "--persist", "media/a b")
	inData(c, name, "printf kept >'/app/media/a b/file'")
	const read = "cat '/app/media/a b/file'"
	c.Deploy(name, folder, "--persist", "other")
	require.Equal(t, "kept", inData(c, name, read))
	c.Deploy(name, folder, "--persist", "media")
	c.Tidewell("rollback", name, "v1")
	require.Equal(t, "kept", inData(c, name, read))

	require.Contains(t, deployOutput(t, c, name, folder, "--persist", "none"), "stay in /data/.persisted/app/media")
	require.Equal(t, "kept", inData(c, name, "cat '.persisted/app/media/a b/file'; test ! -e '/app/media/a b/file'"))
	c.Deploy(name, folder, "--persist", "media")
	require.Equal(t, "kept", inData(c, name, read))

	inData(c, name, "mv .persisted/app/media moved")
	c.Sleep(name)
	require.Equal(t, "cold", c.GetPatiently(c.Live(), name, "/").Wake())
}
