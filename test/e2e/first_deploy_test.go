package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAFirstDeploySaysWhatToAdd(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	serve := func(handler string) string {
		return `const fs = require("fs"); require("http").createServer((q, r) => {` + handler + `}).listen(process.env.PORT);`
	}
	told := func(t *testing.T, args ...string) string {
		output, err := c.With(t).Command(args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	t.Run("a front page that fails is shown with its error and its cure", func(t *testing.T) {
		c := c.With(t)
		folder := harness.Folder(t, map[string]string{"package.json": "{}", "server.js": serve(
			`try { fs.mkdirSync("uploads/new", {recursive: true}) } catch (e) { console.error(e.message); r.statusCode = 500 } r.end()`)})
		output := told(t, "deploy", "shop", folder)
		for _, want := range []string{"500 Internal Server Error", "mkdir 'uploads/new'", "--persist uploads/new,"} {
			require.Contains(t, output, want)
		}
		require.Equal(t, 1, strings.Count(c.Tidewell("logs", "shop"), "--persist uploads/new,"))
		c.Deploy("shop", folder, "--persist", "uploads/new")
		require.Equal(t, http.StatusOK, c.GetPatiently(c.Live(), "shop", "/").Status)
	})
	t.Run("an app that exits at its front page still goes live", func(t *testing.T) {
		c := c.With(t)
		folder := harness.Folder(t, map[string]string{"package.json": "{}", "server.js": serve(`q.url === "/" ? process.exit(1) : r.end("here")`)})
		require.Contains(t, told(t, "deploy", "api", folder), "GET / got no answer")
		require.Equal(t, "here", c.GetPatiently(c.Live(), "api", "/orders").Body)
	})
	t.Run("a database file, and a .env that the app opens", func(t *testing.T) {
		c := c.With(t)
		folder := harness.Folder(t, map[string]string{
			"Procfile": "web: cat .env && node server.js", ".env": "A=1\n", "server.js": serve("r.end()"), "db/shop.db": "SQLite format 3\x00",
		})
		output := c.Refused("deploy", "files", folder)
		require.Regexp(t, `db/shop.db will be read-only.* --persist db,`, output)
		require.Contains(t, output, "!.env")
		harness.WriteFiles(t, folder, map[string]string{".tidewellignore": "!.env\n"})
		require.NotContains(t, told(t, "deploy", "opens", folder, "--persist", "db"), "read-only")
	})
	t.Run("a build that wants the database, and a release line that wants a second", func(t *testing.T) {
		c := c.With(t)
		folder := harness.Folder(t, map[string]string{"Procfile": "web: node server.js\nrelease: psql $DATABASE_URL -c 'CREATE DATABASE queue'", "server.js": serve("r.end()")})
		require.Contains(t, c.Refused("deploy", "early", folder, "--build", "psql $DATABASE_URL"), `"release: COMMAND"`)
		require.Contains(t, c.Refused("deploy", "second", folder), "An app has one database")
	})
	t.Run("the line that is given for an app with only workers serves no file", func(t *testing.T) {
		c := c.With(t)
		const worker = "worker: sleep 1000\n"
		_, line, _ := strings.Cut(c.Refused("deploy", "bot", harness.Folder(t, map[string]string{"Procfile": worker})), `no pages, add "`)
		line, _, _ = strings.Cut(line, `"`)
		c.Deploy("bot", harness.Folder(t, map[string]string{"Procfile": worker + line}))
		require.Equal(t, http.StatusNotFound, c.GetPatiently(c.Live(), "bot", "/Procfile").Status)
	})
}
