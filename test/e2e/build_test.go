package e2e

import (
	"archive/zip"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// shellIn runs a script that must succeed, and returns its output.
func shellIn(t *testing.T, dir, script string) string {
	cmd := exec.CommandContext(t.Context(), "/bin/sh", "-ec", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@a.test", "GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@a.test")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// startOffline starts a cluster whose builds need no network. Its one runtime, Node 90.1.0, stands in front of the machine's.
func startOffline(t *testing.T, nodes int, flags ...string) *harness.Cluster {
	return startOfflineFrom(t, harness.Folder(t, nil), nodes, flags...)
}

// startOfflineFrom gives that runtime the scripts in top/bin of source too.
func startOfflineFrom(t *testing.T, source string, nodes int, flags ...string) *harness.Cluster {
	harness.WriteFiles(t, source, map[string]string{"top/bin/node": "#!/bin/sh\nRUNTIME=90 PATH=/usr/local/bin:/usr/bin:$PATH exec node \"$@\"\n"})
	shellIn(t, source, "chmod +x top/bin/*; tar czf node-90.1.0.tar.gz top; sha256sum *.gz >SHA256SUMS")
	for _, variable := range []string{"npm_config_offline=true", "PIP_NO_INDEX=1", "GOPROXY=off"} {
		flags = append(flags, "--build-env", variable)
	}
	return harness.Start(t, harness.Options{Nodes: nodes, NodeFlags: append(flags, "--runtime-source", source)})
}

func deployed(t *testing.T, c *harness.Cluster, args ...string) string {
	output, err := c.Command(append([]string{"deploy"}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func requireWakesWith(t *testing.T, c *harness.Cluster, name, want string) {
	require.Equal(t, want, c.Get(c.Nodes[0], name, "/").Body)
	c.Sleep(name)
	reply := c.Get(c.Nodes[1], name, "/")
	require.Equal(t, []string{"image", want}, []string{reply.Wake(), reply.Body})
}

func TestBuilds(t *testing.T) {
	t.Parallel()
	c := startOffline(t, 3)
	for name, run := range map[string]scenario{
		"node": aRepositoryIsBuiltAndRebuilt, "python": pythonGetsAnEnvironment, "ruby": rubyGetsItsGems, "go": goIsCompiled,
		"site": aSiteRunsNothing, "large": largeUploadsShareTheirFiles, "docker": aDockerfileIsBuiltByTheClient, "fills": aBuildThatFillsItsDiskIsKilled,
		"shares": sharedFilesLookPrivate, "own": theNodesOwnPackagesStillServe, "whole": aSiteHasAllItsFiles, "modes": aBuildGetsItsProductionVariables,
		"scripts": scriptsRunAsInAClone, "git": aCheckoutIsWholeOrRefused, "next": aRefreshedPageLastsAsLongAsItsBuild, "tls": nodeTrustsOnlyItsOwnDatabase,
		"paused": anAppOutlastsItsMaintenancePage, "jobs": jobsOutlastAMaintenancePage, "which": aSitesFolderIsNotGuessed,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, c.With(t), name)
		})
	}
}

func aRepositoryIsBuiltAndRebuilt(t *testing.T, c *harness.Cluster, name string) {
	repository := harness.Folder(t, map[string]string{
		"package.json":         `{"scripts": {"build": "cp word built"}, "dependencies": {"greet": "file:vendor/greet.tgz"}}`,
		"package/package.json": `{"name": "greet", "version": "1.0.0"}`, "package/index.js": `module.exports = "hello"`,
		".nvmrc": "\ufeffv90\r\n", "word": "one",
		"server.js": `require("http").createServer((_, w) => w.end([require("greet"), require("fs").readFileSync("built"), process.env.RUNTIME].join())).listen(process.env.PORT)`,
	})
	first := shellIn(t, repository, `mkdir vendor; tar czf vendor/greet.tgz package; npm install --offline --package-lock-only --cache .git-cache >/dev/null; rm -rf package .git-cache
		git init -q -b main; git add .; git commit -qm one; git rev-parse --short=12 HEAD; printf two >word; git commit -qam two`)
	require.Contains(t, c.Refused("deploy", name, "file://"+repository+"#../absent"), "escapes")
	require.Contains(t, deployed(t, c, name, "file://"+repository, "--ref", first), "Using node 90.1.0")
	requireWakesWith(t, c, name, "hello,one,90")
	require.Equal(t, "deploy "+first, releases(t, c, name)[0].Note)

	require.Regexp(t, "--> Install: npm cache clean .* && npm ci", deployed(t, c, name, repository), "its lock names a local archive")
	for _, node := range c.Nodes {
		c.Tidewell("move", name, node.Name)
		require.Equal(t, "90", c.Tidewell("run", name, "--", "node", "-p", "process.env.RUNTIME"))
	}

	harness.WriteFiles(t, repository, map[string]string{"package-lock.json": "<<<<<<< HEAD", "word": "three"})
	require.Contains(t, c.Refused("deploy", name, repository), "if package-lock.json is broken")
	harness.WriteFiles(t, repository, map[string]string{".nvmrc": "89"})
	require.Contains(t, c.Refused("deploy", name, repository), ".nvmrc asks for node 89, and this cluster has 90.1.0")
	require.Equal(t, "hello,two,90", c.Get(c.Nodes[2], name, "/").Body)
	require.Len(t, releases(t, c, name), 2)
}

func scriptsRunAsInAClone(t *testing.T, c *harness.Cluster, name string) {
	const scripts = `"version": "2.1.0", "scripts": {"build": "cd client && npm install && test -e node_modules/tool", "start": "node web.js"}}`
	dir := harness.Folder(t, map[string]string{
		"client/package.json": `{"devDependencies": {"tool": "file:tool"}}`, "client/tool/package.json": "{}",
		"web.js": `const e = process.env; require("http").createServer((_, w) => w.end([e.npm_package_version, e.npm_package_config_coin].join())).listen(e.PORT)`,
	})
	for config, want := range map[string]string{`{`: "2.1.0,", `{"config": {"coin": "EUR"}, `: "2.1.0,EUR"} {
		harness.WriteFiles(t, dir, map[string]string{"package.json": config + scripts})
		c.Deploy(name, dir)
		requireWakesWith(t, c, name, want)
	}
}

func pythonGetsAnEnvironment(t *testing.T, c *harness.Cluster, name string) {
	dir := harness.Folder(t, map[string]string{"requirements.txt": "./asyncpg-1-py3-none-any.whl\r\n", "Procfile": "\ufeffweb: python main.py\r\n", "main.py": `
import greet, os, wsgiref.simple_server as s
s.make_server("", int(os.environ["PORT"]), lambda _, start: start("200 OK", []) and [greet.word]).serve_forever()`})
	file, err := os.Create(filepath.Join(dir, "asyncpg-1-py3-none-any.whl"))
	require.NoError(t, err)
	wheel := zip.NewWriter(file)
	for name, content := range map[string]string{
		"greet.py": "word = b'hello'", "asyncpg-1.dist-info/METADATA": "Metadata-Version: 2.1\nName: asyncpg\nVersion: 1\n",
		"asyncpg-1.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n", "asyncpg-1.dist-info/RECORD": "",
	} {
		entry, _ := wheel.Create(name)
		_, _ = io.WriteString(entry, content)
	}
	require.NoError(t, wheel.Close())
	require.NoError(t, file.Close())
	c.Deploy(name, dir)
	requireWakesWith(t, c, name, "hello")
	require.Equal(t, "postgresql://app@127.0.0.1:5432/app", c.Tidewell("run", name, "--", "printenv", "DATABASE_URL"), "asyncpg takes no sslmode as an argument")
}

func theNodesOwnPackagesStillServe(t *testing.T, c *harness.Cluster, name string) {
	dir := harness.Folder(t, map[string]string{"requirements.txt": "gunicorn>=999\r\n", "Procfile": "web: gunicorn -b :$PORT main:app",
		"main.py": `app = lambda _, start: start("200 OK", []) and [b"hello"]`})
	require.Contains(t, c.Refused("deploy", name, dir), "check requirements.txt")
	harness.WriteFiles(t, dir, map[string]string{"requirements.txt": "# Debian's\r\ngunicorn >= 19, <999\r\n"})
	require.Contains(t, deployed(t, c, name, dir), "lists only what the node has already")
	require.Equal(t, "hello", c.Get(c.Nodes[0], name, "/").Body)
}

func rubyGetsItsGems(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{
		"Gemfile": `gem "greet", path: "greet"`, "Procfile": "web: bundle exec ruby web.rb", "greet/lib/greet.rb": `WORD = "hello"`,
		"greet/greet.gemspec": `Gem::Specification.new { |s| s.name, s.version, s.summary, s.authors = "greet", "1", "a", ["a"] }`,
		"web.rb": `require "greet"; require "socket"
			Socket.tcp_server_loop("0.0.0.0", ENV["PORT"]) { |c| c.gets("\r\n\r\n") and c.write("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + WORD); c.close }`,
	}))
	requireWakesWith(t, c, name, "hello")
}

// The program does without package net, which takes a while to compile.
func goIsCompiled(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"go.mod": "module shop\ngo 1.22\n", "cmd/web/main.go": `package main
		import s "syscall"
		func main() {
			listener, _ := s.Socket(s.AF_INET, s.SOCK_STREAM, 0)
			s.Bind(listener, &s.SockaddrInet4{Port: 8080})
			for s.Listen(listener, 9); ; {
				c, _, _ := s.Accept(listener)
				s.Read(c, make([]byte, 4096))
				s.Write(c, []byte("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nhello"))
				s.Close(c)
			}
		}`}))
	requireWakesWith(t, c, name, "hello")
}

func aSiteRunsNothing(t *testing.T, c *harness.Cluster, name string) {
	requireSite := func(want string) {
		for _, node := range c.Nodes {
			reply := c.Get(node, name, "/")
			require.Equal(t, []any{http.StatusOK, want, ""}, []any{reply.Status, reply.Body, reply.Wake()})
		}
	}
	dir := harness.Folder(t, map[string]string{"public/index.html": "one", "public/draft": "", "public/old.env": "", "public/keys": "A=1", ".tidewellignore": "/public/draft"})
	c.Deploy(name, dir, "--env-file", dir+"/public/keys")
	for _, hidden := range []string{"/draft", "/old.env", "/keys"} {
		require.Equal(t, http.StatusNotFound, c.Get(c.Nodes[0], name, hidden).Status, hidden)
	}
	epoch := c.Status(name).Epoch
	requireSite("one")
	require.Equal(t, epoch, c.Status(name).Epoch)
	require.Empty(t, harness.Processes(c.Status(name).ID))

	c.Deploy(name, harness.Folder(t, nil), "--static", "out/*", "--build", "mkdir -p out/a; printf two >out/a/index.html")
	requireSite("two")
	c.Deploy(name, siteFolder(t, nil))
	require.NotEqual(t, "two", c.Get(c.Nodes[1], name, "/").Body)
	require.NotEmpty(t, harness.Processes(c.Status(name).ID))
	c.Tidewell("rollback", name)
	requireSite("two")
	c.Eventually("the server has gone", func() bool { return len(harness.Processes(c.Status(name).ID)) == 0 })
}

func largeUploadsShareTheirFiles(t *testing.T, c *harness.Cluster, name string) {
	dir := harness.Folder(t, map[string]string{"large": strings.Repeat("x", 17<<20)})
	var copies []os.FileInfo
	for i := range 3 { // the first is stored as it came
		harness.WriteFiles(t, dir, map[string]string{"index.html": fmt.Sprint(i)})
		c.Deploy(name, dir, "--static", ".")
		require.Equal(t, fmt.Sprint(i), c.Get(c.Nodes[2], name, "/").Body)
		info, err := os.Stat(filepath.Join(c.Owner(name).Dir, "releases/v1", releases(t, c, name)[i].Bundle, "files/large"))
		require.NoError(t, err)
		copies = append(copies, info)
	}
	require.True(t, os.SameFile(copies[1], copies[2]))
}

// The app polls its files, and holds a lock on its runtime. Its own next release and another app both get links to them.
func sharedFilesLookPrivate(t *testing.T, c *harness.Cluster, name string) {
	dir := harness.Folder(t, map[string]string{
		"package.json": `{"engines": {"node": "90"}}`, "large": strings.Repeat("x", 2<<20), "Procfile": "web: flock -n .tidewell/node/bin/node node server.js",
		"server.js": `const fs = require("fs"), look = name => { const s = fs.statSync(name, {bigint: true}); return [s.dev, s.ino, s.nlink, s.mode, s.size, s.mtimeNs, s.ctimeNs] }
			fs.openSync("large")
			require("http").createServer((_, w) => w.end([[".", "large", ".tidewell/node/bin/node"].map(look), fs.readFileSync("large", "utf8").slice(-3)].join())).listen(process.env.PORT)`,
	})
	c.Deploy(name, dir)
	for range 2 { // first it lends, and then it has borrowed
		seen, home := c.Get(c.Nodes[0], name, "/").Body, c.Owner(name)
		require.True(t, strings.HasSuffix(seen, ",xxx"), seen)
		refused := harness.Folder(t, nil)
		shellIn(t, refused, "cp -a "+dir+"/. .; printf '\nrelease: false' >>Procfile")
		c.Refused("deploy", name, refused)
		c.Deploy(name+"-other", dir, "--node", home.Name, "--build", "date +%N >word", "--runtime", "node")
		require.Equal(t, seen, c.Get(c.Nodes[0], name, "/").Body)
		c.Sleep(name)
		reply := c.Get(c.Nodes[0], name, "/")
		require.Equal(t, []string{"image", seen}, []string{reply.Wake(), reply.Body})
		c.Deploy(name, dir, "--build", "date +%N >word", "--runtime", "node")
	}
}

// The engine is a script, which hands out an image that is ready.
func aDockerfileIsBuiltByTheClient(t *testing.T, c *harness.Cluster, app string) {
	tools, dir := t.TempDir(), harness.Folder(t, map[string]string{"Dockerfile": "FROM scratch\n"})
	deploy := func() string {
		cmd := c.Command("deploy", app, dir)
		cmd.Env = append(cmd.Env, "PATH="+tools)
		output, _ := cmd.CombinedOutput()
		return string(output)
	}
	require.Contains(t, deploy(), "neither a running Docker nor Podman")
	require.NoError(t, tarball.WriteToFile(filepath.Join(tools, "image"), name.MustParseReference("a"), empty.Image))
	script := `#!/bin/sh
		case $1 in build) test -f "$7" && echo built;; save) /bin/cp "${0%/*}/image" "$3";; esac`
	require.NoError(t, os.WriteFile(filepath.Join(tools, "podman"), []byte(script), 0o755))
	require.Regexp(t, `built\n(?s:.*)has no CMD`, deploy())
}

func requireBuildIsKilled(t *testing.T, c *harness.Cluster, name, build, want string) {
	dir := harness.Folder(t, map[string]string{"index.html": "one"})
	c.Deploy(name, dir)
	require.Contains(t, c.Refused("deploy", name, dir, "--static", ".", "--disk", "128M", "--build", build), want)
	require.Equal(t, "one", c.Get(c.Nodes[0], name, "/").Body)
	require.Len(t, releases(t, c, name), 1)
}

func aBuildThatFillsItsDiskIsKilled(t *testing.T, c *harness.Cluster, name string) {
	requireBuildIsKilled(t, c, name, "truncate -s 200M large; sleep 1000", "disk limit of 128 MiB")
}

func TestABuildThatHangsIsKilled(t *testing.T) {
	t.Parallel()
	requireBuildIsKilled(t, startOffline(t, 1, "--build-timeout", "2s"), "hangs", "sleep 1000", "limit of 2s")
}
