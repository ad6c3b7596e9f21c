package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// The server makes the calls that the cache of Next.js makes.
func aRefreshedPageLastsAsLongAsItsBuild(t *testing.T, c *harness.Cluster, name string) {
	dir := harness.Folder(t, map[string]string{"Procfile": "web: node web.js", ".next/BUILD_ID": "one", ".next/server/app/index.html": "built", "web.js": `
		const fs = require("fs").promises, dir = "/app/.next/server/app", page = dir + "/index.html"
		require("http").createServer(async (r, w) => {
			if (r.url == "/refresh") await fs.mkdir(dir, {recursive: true}).then(() => fs.writeFile(page, "refreshed")).catch(console.error)
			w.end(await fs.readFile(page))
		}).listen(process.env.PORT)`})
	c.Deploy(name, dir)
	c.Get(c.Nodes[0], name, "/refresh")
	c.Tidewell("restart", name)
	requireWakesWith(t, c, name, "refreshed")

	harness.WriteFiles(t, dir, map[string]string{".next/BUILD_ID": "two"})
	c.Deploy(name, dir)
	require.Equal(t, "built", c.Get(c.Nodes[0], name, "/").Body)
	c.Get(c.Nodes[0], name, "/refresh")
	c.Eventually("the first build's pages have gone", func() bool { return inData(c, name, "ls .next-pages | wc -l") == "1" })

	shellIn(t, dir, "mkdir -p server node_modules/next; touch node_modules/next/index.js; mv .next server/build; sed -i s,.next,server/build, web.js")
	c.Deploy(name, dir)
	require.Equal(t, "refreshed", c.Get(c.Nodes[0], name, "/refresh").Body, "with the build in another folder")
}

// The relay shows the same certificate at another port.
func nodeTrustsOnlyItsOwnDatabase(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: node web.js", "web.js": `
		const net = require("net"), askForTLS = Buffer.from("0000000804d2162f", "hex")
		net.createServer(s => s.on("error", () => {}).pipe(net.connect(5432, "127.0.0.1")).on("error", () => {}).pipe(s)).listen(5555)
		require("http").createServer((r, w) => {
			if (r.url == "/") return w.end()
			const socket = new net.Socket().connect(r.url.slice(1), "127.0.0.1", () => socket.write(askForTLS))
			socket.once("data", () => require("tls").connect({socket}, () => w.end("trusted")).on("error", e => w.end(e.code)))
		}).listen(process.env.PORT)`}))
	require.Equal(t, "trusted", c.GetPatiently(c.Live(), name, "/5432").Body)
	require.Equal(t, "DEPTH_ZERO_SELF_SIGNED_CERT", c.Get(c.Nodes[0], name, "/5555").Body)
	require.Equal(t, "trusted", inData(c, name, `node -e 'const socket = require("net").connect(5432, "127.0.0.1"); socket.write("0000000804d2162f", "hex")
		socket.once("data", () => require("tls").connect({socket}, () => { console.log("trusted"); process.exit() }))'`))
}
