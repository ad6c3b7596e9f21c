// Package e2e tests the product as a user meets it: through the command line and the
// proxies of a running cluster.
package e2e

import (
	_ "embed"
	"maps"
	"testing"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// scenario gets a cluster that others share, and an app name of its own.
type scenario func(t *testing.T, c *harness.Cluster, name string)

// runTogether runs scenarios that leave the nodes alone side by side on one cluster.
func runTogether(t *testing.T, scenarios map[string]scenario) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, c.With(t), name)
		})
	}
}

var (
	//go:embed testdata/probe.js
	probeSource string
	//go:embed testdata/site.js
	siteSource string
)

const probeRecords = "20000"

func deployProbe(t *testing.T, c *harness.Cluster, name string, flags ...string) {
	t.Helper()
	c.Deploy(name, harness.NodeApp(t, map[string]string{"server.js": probeSource, "Procfile": "web: node --expose-gc server.js"}), flags...)
}

// visit is the probe's answer: a count from each part, and what identifies the app's
// process and its prepared statement.
type visit struct {
	Boot, Session       string
	Memory, Cache, Rows int
}

func (v visit) next() visit {
	v.Memory, v.Cache, v.Rows = v.Memory+1, v.Cache+1, v.Rows+1
	return v
}

func readVisit(t *testing.T, reply harness.Reply) (v visit) {
	t.Helper()
	reply.JSON(t, &v)
	return v
}

// siteFolder returns the folder of the site app, with more or other files.
func siteFolder(t *testing.T, files map[string]string) string {
	all := map[string]string{"Procfile": "web: node site.js\n", "site.js": siteSource}
	maps.Copy(all, files)
	return harness.Folder(t, all)
}

// page is the site's answer.
type page struct {
	Boot, Host string
	Names      []string
	Files, Env map[string]string
}

func getPage(t *testing.T, c *harness.Cluster, n *dev.Node, name string) (p page) {
	t.Helper()
	c.GetPatiently(n, name, "/").JSON(t, &p)
	return p
}
