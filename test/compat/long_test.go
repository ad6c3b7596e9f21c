//go:build long

package compat

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/examples"
	"tidewell/test/harness"
)

var (
	cycles     = flag.Int("cycles", 100, "sleeps and wakes of each program in TestHundredCycles")
	longSleeps = flag.Int("long-sleeps", 5, "sleeps of each program in TestLongSleeps")
	nodeFlags  = flag.String("node-flags", "", "flags for its nodes")
)

var (
	puma = runtime("puma", 2, source)
	php  = runtime("php", 2, source)
	java = runtime("java", 1, func(t *testing.T, name string) string {
		dir := source(t, name)
		run(t, dir, "javac", "Server.java")
		return dir
	})
	npm = runtime("npm-start", 2, func(t *testing.T, _ string) string {
		dir := nodeFolder(t, "node")
		harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: npm start --no-update-notifier\n"})
		return dir
	})
	// nodeCurrent brings its own Node, from conda-forge or from the prefix in TIDEWELL_NODE_PREFIX.
	nodeCurrent = runtime("node-current", 2, func(t *testing.T, _ string) string {
		dir, fresh := nodeFolder(t, "node"), filepath.Join(harness.TempDir(t), "node")
		prefix := cmp.Or(os.Getenv("TIDEWELL_NODE_PREFIX"), fresh)
		if prefix == fresh {
			run(t, dir, "micromamba", "create", "--yes", "--prefix", prefix, "--channel", "conda-forge", "nodejs")
		}
		run(t, dir, "sh", "-c", `mkdir bin lib && cp "$0"/bin/node bin && cp -d "$0"/lib/*.so* lib`, prefix)
		harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: bin/node server.js\n"})
		return dir
	})

	redmine  = program{"redmine", deployRedmine}
	miniflux = program{"miniflux", deployMiniflux}

	everything = []program{node, nodeCurrent, npm, gunicorn, asyncio, sqlite, puma, php, java, golang, redmine, miniflux}
)

// example builds one of the benchmark's apps.
func example(t *testing.T, name string) string {
	dir := harness.TempDir(t)
	require.NoError(t, examples.Unpack(t.Context(), name, dir))
	return dir
}

// deployRedmine files an issue on each visit, after reading the page of the last one.
func deployRedmine(t *testing.T, c *harness.Cluster, name string) use {
	dir := example(t, "redmine")
	c.Deploy(name, dir, "-e", "SECRET_KEY_BASE="+rand.Text(), "-e", "RAILS_ENV=production")
	key := fmt.Sprintf("%x", rand.Text()[:20])
	c.SQL(name, `INSERT INTO settings (name, value) VALUES ('rest_api_enabled', '1');
		UPDATE users SET must_change_passwd = false;
		INSERT INTO tokens (user_id, action, value, created_on) VALUES (1, 'api', '`+key+`', now())`)
	header := []string{"X-Redmine-API-Key", key, "Content-Type", "application/json"}
	issues, subject := 0, ""
	return func(send sender) {
		if issues == 0 {
			send(http.MethodPost, "/projects.json", `{"project": {"name": "Tides", "identifier": "tides"}}`, header...)
		} else {
			require.Contains(t, send(http.MethodGet, fmt.Sprint("/issues/", issues), "").Body, subject)
		}
		issues, subject = issues+1, rand.Text()
		reply := send(http.MethodPost, "/issues.json", `{"issue": {"project_id": "tides", "subject": "`+subject+`"}}`, header...)
		require.Contains(t, reply.Body, fmt.Sprintf(`{"issue":{"id":%d,`, issues))
	}
}

// deployMiniflux adds a category on each visit, after listing them all.
func deployMiniflux(t *testing.T, c *harness.Cluster, name string) use {
	dir, password := example(t, "miniflux"), rand.Text()
	c.Deploy(name, dir, "-e", "RUN_MIGRATIONS=1", "-e", "CREATE_ADMIN=1", "-e", "ADMIN_USERNAME=admin", "-e", "ADMIN_PASSWORD="+password)
	var key struct{ Token string }
	categories := 1 // it starts with "All"
	return func(send sender) {
		if key.Token == "" { // checking a password costs more than a wake
			login := "Basic " + base64.StdEncoding.EncodeToString([]byte("admin:"+password))
			reply := send(http.MethodPost, "/v1/api-keys", `{"description": "test"}`, "Authorization", login)
			reply.Status = http.StatusOK
			reply.JSON(t, &key)
		}
		var listed []struct{ Title string }
		send(http.MethodGet, "/v1/categories", "", "X-Auth-Token", key.Token).JSON(t, &listed)
		require.Len(t, listed, categories)
		send(http.MethodPost, "/v1/categories", `{"title": "`+rand.Text()+`"}`, "X-Auth-Token", key.Token)
		categories++
	}
}

// TestHundredCycles runs one program at a time, since it prints their timings.
func TestHundredCycles(t *testing.T) {
	c := harness.Start(t, harness.Options{NodeFlags: strings.Fields(*nodeFlags)})
	for _, p := range everything {
		t.Run(p.name, func(t *testing.T) { cycle(t, c.With(t), p, *cycles, 0) })
	}
}

// TestLongSleeps sleeps for longer than any watchdog's timeout: gunicorn's is 30 s and puma's 60 s.
func TestLongSleeps(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	var all sync.WaitGroup // not t.Parallel, which would run only as many as there are cores
	for _, p := range everything {
		all.Go(func() {
			t.Run(p.name, func(t *testing.T) { cycle(t, c.With(t), p, *longSleeps, 2*time.Minute) })
		})
	}
	all.Wait()
}

func TestVisitsRaceManySleeps(t *testing.T) {
	bothWays(t, 3, func(t *testing.T, c *harness.Cluster) {
		for _, p := range everything {
			t.Run(p.name, func(t *testing.T) {
				t.Parallel()
				race(t, c.With(t), p, 30)
			})
		}
	})
}
