package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
	"tidewell/test/harness"
)

func TestDeploy(t *testing.T) {
	runTogether(t, map[string]scenario{
		"folder":    folderSettingsAndBuild,
		"under-way": deployDropsNoRequest,
		"failed":    failedDeployChangesNothing,
		"history":   envRestartAndRollback,
		"dotenv":    filesAndRollbacksSpareWhatWasSetByHand,
		"migrate":   releaseLineRunsFirst,
		"lazy":      noStartWaitsForARequest,
		"input":     badInputIsExplained,
		"imagehome": anImageKeepsItsHomeThroughAMaintenancePage,
		"image":     imageBringsItsOwnRoot,
		"ipv6":      aListenerWithOnlyIPv6IsReached,
		"dotted":    aVariableThatTheShellWouldDropIsRefused,
	})
}

func releases(t *testing.T, c *harness.Cluster, name string) (list []app.Release) {
	require.NoError(t, json.Unmarshal([]byte(c.Tidewell("releases", name, "--json")), &list))
	return list
}

func folderSettingsAndBuild(t *testing.T, c *harness.Cluster, name string) {
	dir := siteFolder(t, map[string]string{
		"Procfile":        "\ufeff# the site\r\n\r\nweb: node site.js\r\n",
		".env":            "\ufeffA=\"from .env\" # note\r\nB=from .env\r\nDATABASE_URL=postgres://laptop\r\n",
		"tidewell.toml":   "idle = \"1h\"\r\nmemory = \"1G\"\r\nbuild = 'echo building; echo \"$B $(id -u)\" > built.txt'\r\n[env]\r\nA = \"toml\"\r\nC = \"toml\"\r\n",
		".tidewellignore": "*.txt\r\n!kept.txt\r\n", "kept.txt": "kept", "secret.txt": "secret", "scratch/x": "", ".git/HEAD": "",
	})
	output, err := c.Command("deploy", name, dir, "-e", "B=a,b=c", "--memory", "512M", "--exclude", "scratch/").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, line := range []string{"Ignoring DATABASE_URL", "(100%)", "building", name + " v1 answers at http://" + name + ".localhost:"} {
		require.Contains(t, string(output), line)
	}
	got := getPage(t, c, c.Nodes[1], name)
	require.ElementsMatch(t, []string{"Procfile", "site.js", "tidewell.toml", ".tidewellignore", "kept.txt", "built.txt"}, got.Names)
	require.Equal(t, fmt.Sprintln("a,b=c", app.ID(name+".build").UID()), got.Files["built.txt"])
	require.Subset(t, got.Env, map[string]string{"A": "from .env", "B": "a,b=c", "C": "toml"})
	require.NotContains(t, got.Env["DATABASE_URL"], "laptop")
	release := releases(t, c, name)[0]
	require.Equal(t, "1h0m0s 536870912", fmt.Sprint(release.Idle, release.Limits.MemoryBytes))
	require.Empty(t, release.Env, "a listing shows no secrets")
}

func deployDropsNoRequest(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, map[string]string{"version.txt": "1"}))
	var stop atomic.Bool
	var answered atomic.Int64
	clients, ctx := errgroup.WithContext(c.Context())
	for i := range 6 {
		clients.Go(func() error {
			for newest := "1"; !stop.Load(); answered.Add(1) {
				reply, err := harness.Send(ctx, c.Nodes[i%3], http.MethodPost, name, []string{"/", "/slow"}[i%2], "body")
				var got page
				if err != nil || json.Unmarshal([]byte(reply.Body), &got) != nil || got.Files["version.txt"] < newest {
					return fmt.Errorf("after version %s: %d %.100s (%w)", newest, reply.Status, reply.Body, err)
				}
				newest = got.Files["version.txt"]
			}
			return nil
		})
	}
	for _, version := range []string{"2", "3"} {
		c.Deploy(name, siteFolder(t, map[string]string{"version.txt": version}))
		require.Equal(t, version, getPage(t, c, c.Nodes[2], name).Files["version.txt"])
	}
	stop.Store(true)
	require.NoError(t, clients.Wait())
	require.Greater(t, answered.Load(), int64(6))
}

func failedDeployChangesNothing(t *testing.T, c *harness.Cluster, name string) {
	crashing := siteFolder(t, map[string]string{"Procfile": "web: echo no such module >&2; exit 3"})
	require.Contains(t, c.Refused("deploy", name, crashing), "no such module")
	require.Contains(t, c.Refused("status", name), "no such app")

	c.Deploy(name, siteFolder(t, nil))
	before := getPage(t, c, c.Nodes[0], name)
	output := c.Refused("deploy", name, crashing, "-e", "A=1")
	require.Contains(t, output, "no such module")
	require.Contains(t, output, "status 3")
	require.Contains(t, c.Refused("deploy", name, siteFolder(t, nil), "--build", "echo syntax error; false"), "syntax error")
	require.Contains(t, c.Refused("deploy", name, siteFolder(t, map[string]string{"Procfile": "web: node site.js\nrelease: echo bad SQL; false"})), "bad SQL")
	require.Equal(t, before, getPage(t, c, c.Nodes[0], name))
	require.Len(t, releases(t, c, name), 1)
}

func filesAndRollbacksSpareWhatWasSetByHand(t *testing.T, c *harness.Cluster, name string) {
	env := func() string { return strings.ReplaceAll(c.Tidewell("env", "list", name), "\n", " ") }
	dir := siteFolder(t, map[string]string{".env": "COLOR=1\nSECRET=old"})
	require.NoError(t, exec.Command("sh", "-c", `cd "$0" && git init && git add --force .env`, dir).Run())
	require.Contains(t, succeeds(t, c, "deploy", name, dir), "git tracks it")
	require.Empty(t, env())
	c.Deploy(name, dir, "--env-file", filepath.Join(dir, ".env"))
	require.Equal(t, "COLOR=1 SECRET=old", env())

	c.Tidewell("env", "set", name, "SECRET=rotated", "EXTRA=1")
	require.NoError(t, exec.Command("git", "-C", dir, "rm", "--cached", ".env").Run())
	harness.WriteFiles(t, dir, map[string]string{".env": "COLOR=0\nSECRET=old"})
	require.Contains(t, succeeds(t, c, "deploy", name, dir), "values of SECRET,")
	require.Equal(t, "COLOR=0 EXTRA=1 SECRET=rotated", env())

	require.NotContains(t, succeeds(t, c, "rollback", name, "v2", "--keep-env"), "SECRET")
	require.Equal(t, "COLOR=0 EXTRA=1 SECRET=rotated", env())
	require.Contains(t, succeeds(t, c, "rollback", name, "v2"), ": COLOR, EXTRA (removed), SECRET.")
	require.Equal(t, "COLOR=1 SECRET=old", env())
}

func envRestartAndRollback(t *testing.T, c *harness.Cluster, name string) {
	state := func() string {
		got := getPage(t, c, c.Nodes[1], name)
		return got.Files["version.txt"] + " A=" + got.Env["A"] + " B=" + got.Env["B"]
	}
	c.Deploy(name, siteFolder(t, map[string]string{"version.txt": "old"}), "-e", "A=1")
	require.Contains(t, c.Refused("rollback", name), "no release")
	c.Sleep(name)
	c.Tidewell("env", "set", name, "A=2", "B=two words, $HOME")
	require.Equal(t, "old A=2 B=two words, $HOME", state())
	require.Equal(t, "A=2\nB=\"two words, \\$HOME\"", c.Tidewell("env", "list", name))
	c.Tidewell("env", "unset", name, "B")
	require.JSONEq(t, `{"A": "2"}`, c.Tidewell("env", "list", name, "--json"))
	require.Contains(t, c.Refused("env", "unset", name, "B"), "B is not set")

	c.Deploy(name, siteFolder(t, map[string]string{"version.txt": "new"}))
	require.Equal(t, "new A=2 B=", state())
	c.Tidewell("rollback", name)
	require.Equal(t, "old A=2 B=", state())
	c.Tidewell("rollback", name, "v1")
	require.Equal(t, "old A=1 B=", state())
	c.Tidewell("env", "set", name, "PORT=80")
	require.Equal(t, "80", getPage(t, c, c.Nodes[0], name).Env["PORT"])
	boot := getPage(t, c, c.Nodes[0], name).Boot
	c.Tidewell("restart", name)
	require.NotEqual(t, boot, getPage(t, c, c.Nodes[0], name).Boot)

	var notes []string
	for _, release := range releases(t, c, name) {
		notes = append(notes, fmt.Sprint(release.Version, " ", release.Note))
	}
	require.Equal(t, []string{"1 deploy", "2 set A, B", "3 unset B", "4 deploy", "5 rollback to v3", "6 rollback to v1", "7 set PORT", "8 restart"}, notes)
}

func releaseLineRunsFirst(t *testing.T, c *harness.Cluster, name string) {
	dir := siteFolder(t, map[string]string{"Procfile": `
release: psql "$DATABASE_URL" -c "CREATE TABLE IF NOT EXISTS runs (); INSERT INTO runs DEFAULT VALUES"
web: RUNS=$(psql "$DATABASE_URL" -Atc "SELECT count(*) FROM runs") node site.js`})
	for _, runs := range []string{"1", "2"} {
		c.Deploy(name, dir)
		require.Equal(t, runs, getPage(t, c, c.Nodes[0], name).Env["RUNS"])
	}
	c.Tidewell("restart", name)
	require.Equal(t, "2", getPage(t, c, c.Nodes[0], name).Env["RUNS"], "only new code migrates")
}

func noStartWaitsForARequest(t *testing.T, c *harness.Cluster, name string) {
	dir := siteFolder(t, nil)
	c.Deploy(name, dir, "--no-start")
	c.Deploy(name+"-twin", dir, "--no-start", "--node", "node2")
	require.Equal(t, "node2", c.Status(name+"-twin").Owner)
	status := c.Status(name)
	require.Equal(t, app.Stopped, status.State)
	require.Empty(t, harness.Processes(status.ID))
	digest := releases(t, c, name)[0].Bundle
	require.Equal(t, digest, releases(t, c, name+"-twin")[0].Bundle, "identical files are stored once")
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Nodes[2], name, "/").Status)
	require.EqualValues(t, "cold", c.Status(name).Details[app.Web].Origin)
}

func badInputIsExplained(t *testing.T, c *harness.Cluster, name string) {
	good, empty := siteFolder(t, nil), harness.Folder(t, nil)
	for complaint, args := range map[string][]string{
		"bad app name":              {"deploy", "My_App", good},
		"is not a folder":           {"deploy", name, filepath.Join(empty, "typo")},
		"Procfile is missing":       {"deploy", name, empty},
		`no "web" line`:             {"deploy", name, siteFolder(t, map[string]string{"Procfile": "wbe: node site.js"})},
		`unknown key "memmory"`:     {"deploy", name, siteFolder(t, map[string]string{"tidewell.toml": `memmory = "1G"`})},
		"run.sh has CRLF line ends": {"deploy", name, siteFolder(t, map[string]string{"Procfile": "web: ./run.sh -v", "run.sh": "#!/bin/sh\r\n"})},
		".env: line 2":              {"deploy", name, siteFolder(t, map[string]string{".env": "A=1\noops"})},
		`--memory: bad size "lots"`: {"deploy", name, good, "--memory", "lots"},
		`--idle: bad time "5"`:      {"deploy", name, good, "--idle", "5"},
		"write KEY=VALUE":           {"deploy", name, good, "-e", "A"},
		"bad variable name":         {"deploy", name, good, "-e", "MY VAR=1"},
		"argument 4 is not UTF-8":   {"env", "set", name, "A=caf\xe9"},
		"bad process limit":         {"deploy", name, good, "--processes", "99999999"},
		"bad cron schedule":         {"deploy", name, good, "--cron", "61 * * * * /x"},
		"bad cron path":             {"deploy", name, good, "--cron", "* * * * *"},
		"bad health path":           {"deploy", name, good, "--health-path", "healthz"},
		"no such app":               {"restart", name},
	} {
		require.Contains(t, c.Refused(args...), complaint)
	}
	require.Equal(t, http.StatusNotFound, c.Get(c.Nodes[0], name, "/").Status)

	cmd := c.Command("ls")
	cmd.Env = append(cmd.Env, "TIDEWELL_TOKEN=wrong")
	output, err := cmd.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "check TIDEWELL_TOKEN")
	resp, err := harness.HTTP.Get("http://" + c.Nodes[0].API + "/v1/apps")
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.Equal(t, http.StatusUnauthorized, resp.StatusCode)

	// The size alone gets an upload refused, before any of it is sent.
	conn, err := net.Dial("tcp", c.Nodes[0].API)
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "PUT /v1/bundles/%064d HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
		0, c.Token, bundle.MaxArchiveBytes+1)
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^HTTP/1.1 413 .*\.tidewellignore`, string(answer))
}

func aVariableThatTheShellWouldDropIsRefused(t *testing.T, c *harness.Cluster, app string) {
	c.Deploy(app, siteFolder(t, nil), "--no-start")
	require.Contains(t, c.Refused("env", "set", app, "spring.profile=live"), "would drop")
}
