package e2e

import (
	"bufio"
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func pageServer(t *testing.T, page string) string {
	return harness.Folder(t, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT", "index.html": page})
}

func theDeployThatBeganLastStays(t *testing.T, c *harness.Cluster, name string) {
	deploy := func(page string, began time.Time) error {
		api := c.API(c.Nodes[len(page)%len(c.Nodes)])
		bundle, err := api.UploadFolder(c.Context(), pageServer(t, page), nil, func(_, _ int64) {})
		require.NoError(t, err)
		code := &client.Code{Bundle: bundle, Web: client.Shell("exec python3 -m http.server $PORT")}
		_, err = api.Deploy(c.Context(), name, client.Change{Code: code, Began: began}, nil)
		return err
	}
	requirePage := func(want string) { require.Equal(t, want, c.Get(c.Nodes[0], name, "/").Body) }

	early := time.Now()
	c.Deploy(name, pageServer(t, "first")) // which takes far longer than a call
	middle := time.Now()
	c.Tidewell("env", "set", name, "A=1")
	late := time.Now()
	require.NoError(t, deploy("middle", middle), "a setting overtakes no deploy")
	require.NoError(t, deploy("late", late), "nor does one that began earlier")
	require.ErrorContains(t, deploy("early", early), "began after this one")
	requirePage("late")

	later := time.Now()
	c.Tidewell("env", "set", name, "A=2")
	c.Tidewell("rollback", name, "v3")
	require.ErrorContains(t, deploy("later", later), "began after this one")
	requirePage("middle")
}

func aDeployWaitsForAnEarlierOne(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, pageServer(t, "first"), "--overlap")
	slow := pageServer(t, "earlier")
	harness.WriteFiles(t, slow, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT\nrelease: echo migrating; until test -e /data/go; do sleep 0.1; done"})
	startUntil := func(folder, line string) *exec.Cmd {
		deploy := c.Command("deploy", name, folder)
		output, err := deploy.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, deploy.Start())
		lines := bufio.NewScanner(output)
		for !strings.HasPrefix(lines.Text(), line) {
			require.True(t, lines.Scan(), "it ended before %q", line)
		}
		return deploy
	}
	earlier, last := startUntil(slow, "migrating"), startUntil(pageServer(t, "last"), "Waiting for another deploy")
	c.Tidewell("run", name, "--", "touch", "/data/go")
	require.NoError(t, errors.Join(earlier.Wait(), last.Wait()))
	require.Equal(t, "last", c.Get(c.Nodes[0], name, "/").Body)
}

func aMaintenancePageBarsNoWayBack(t *testing.T, c *harness.Cluster, name string) {
	server := func(front string) string {
		return harness.Folder(t, map[string]string{
			"Procfile": "web: exec node s.js",
			"s.js":     `require("http").createServer((q, r) => r.writeHead(q.url == "/" ? ` + front + ` : 404).end("app")).listen(process.env.PORT)`,
		})
	}
	page := harness.Folder(t, map[string]string{"index.html": "back soon"})
	c.Deploy(name, server("400"))
	c.Deploy(name, page)
	c.Tidewell("rollback", name)
	require.Equal(t, "app", c.Get(c.Nodes[0], name, "/").Body)

	c.Deploy(name, page)
	c.Deploy(name, server("403"))
	c.Deploy(name, server("200"))
	c.Tidewell("rollback", name)
	require.Equal(t, http.StatusForbidden, c.Get(c.Nodes[0], name, "/").Status)

	c.Deploy(name, page, "--health-path", "/up")
	c.Deploy(name, server("200"))
	require.Equal(t, "app", c.Get(c.Nodes[0], name, "/").Body)
}

func aForkInstallsWithoutItsParentsSecrets(t *testing.T, c *harness.Cluster, name string) {
	dir := harness.Folder(t, map[string]string{
		"package.json": `{"scripts": {"postinstall": "echo install:$SECRET >seen", "build": "echo build:$SECRET >>seen", "start": "node s.js"}}`,
		"s.js":         `require("http").createServer((_, r) => r.end(require("fs").readFileSync("seen"))).listen(process.env.PORT)`,
	})
	fork := name + "-pr"
	c.Deploy(name, dir, "-e", "SECRET=key")
	c.Tidewell("fork", name, fork)
	require.Contains(t, deployed(t, c, fork, dir), "Outbound traffic is off")
	require.Equal(t, "install:\nbuild:key\n", c.Get(c.Nodes[0], fork, "/").Body)
	c.Tidewell("turn", "on", fork, "outbound")
	c.Deploy(fork, dir)
	require.Equal(t, "install:key\nbuild:key\n", c.Get(c.Nodes[0], fork, "/").Body)
}

func TestDeploysThatMeetOtherVerbs(t *testing.T) {
	t.Parallel()
	c := startOffline(t, 3)
	for name, run := range map[string]scenario{"order": theDeployThatBeganLastStays, "wait": aDeployWaitsForAnEarlierOne, "back": aMaintenancePageBarsNoWayBack, "secret": aForkInstallsWithoutItsParentsSecrets} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, c.With(t), name)
		})
	}
}
