//go:build long

package ops

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

const billedServer = `require("http").createServer((q, r) => q.resume().on("end", () => {
  if (q.url == "/crash") process.exit(1);
  r.statusCode = q.url == "/fail" ? 500 : 200;
  r.end("x".repeat(Math.random() * 5000));
})).listen(process.env.PORT)`

// tally is what an app's visitors saw. Broken counts the requests that got no whole answer from a node that took them.
type tally struct{ Requests, Errors, Refused, BytesIn, BytesOut, Broken int64 }

type visitors struct {
	mu      sync.Mutex
	tallies map[string]tally
}

var oneUseClient = http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

func (v *visitors) visit(ctx context.Context, n *dev.Node, method, name, path, body string) {
	var got int64
	var response *http.Response
	request, err := harness.NewRequest(ctx, n, method, name, path, strings.NewReader(body))
	if err == nil {
		response, err = oneUseClient.Do(request)
	}
	if err == nil {
		got, err = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	seen := v.tallies[name]
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
	case err != nil:
		seen.Broken++
	case response.Header.Get("Tidewell-Error") != "":
		seen.Refused++
	default:
		seen.Requests, seen.BytesIn, seen.BytesOut = seen.Requests+1, seen.BytesIn+int64(len(body)), seen.BytesOut+got
		if response.StatusCode >= 500 {
			seen.Errors++
		}
	}
	v.tallies[name] = seen
}

// during keeps uneven traffic going through all nodes, from a little before the step until a little after.
func (v *visitors) during(c *harness.Cluster, step func()) {
	var all sync.WaitGroup
	done, stop := context.WithCancel(c.Context())
	defer all.Wait()
	defer stop()
	keepUp := func(gap time.Duration, method, name string, paths ...string) {
		all.Go(func() {
			for wait.For(done, rand.N(2*gap)) {
				body := ""
				if method == http.MethodPost {
					body = strings.Repeat("x", rand.N(3000))
				}
				v.visit(c.Context(), c.Nodes[rand.N(len(c.Nodes))], method, name, paths[rand.N(len(paths))], body)
			}
		})
	}
	for range 3 {
		keepUp(20*time.Millisecond, http.MethodGet, "blog", "/", "/large.txt", "/missing")
		keepUp(20*time.Millisecond, http.MethodPost, "shop", "/", "/", "/", "/fail")
	}
	keepUp(200*time.Millisecond, http.MethodPost, "flaky", "/", "/", "/", "/", "/fail", "/crash")
	keepUp(2*time.Second, http.MethodPost, "sleepy", "/")
	wait.For(done, 3*time.Second)
	step()
	wait.For(done, 3*time.Second)
}

func TestTheBillEqualsTheVisitorsCountThroughEveryPlannedStep(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 5})
	owner := signUp(c, "acme")
	owner.Deploy("blog", harness.Folder(t, map[string]string{"index.html": "hello", "large.txt": strings.Repeat("x", 200_000)}), "--static", ".")
	server := harness.Folder(t, map[string]string{"server.js": billedServer, "Procfile": "web: exec node server.js"})
	owner.Deploy("shop", server)
	owner.Deploy("flaky", server)
	owner.Deploy("sleepy", server, "--idle", "1s")
	rollAll := func() {
		for { // it may stop for the app that crashes, and then goes on from there
			_, output, err := roll(t, c, func(*dev.Node) {})
			if !strings.Contains(output, "have begun to fail: flaky\n") {
				require.NoError(t, err, output)
				return
			}
		}
	}
	drainHomeOf := func(name string) func() {
		return func() { c.Tidewell("drain", c.Owner(name).Name) }
	}
	stopAll := func() {
		var stops sync.WaitGroup
		for _, n := range c.Nodes {
			stops.Go(func() { n.Stop(c.Context()) })
		}
		stops.Wait()
		c.Restart(c.Nodes...)
	}
	v := visitors{tallies: map[string]tally{}}
	hadOutage := false
	for _, step := range []struct {
		name     string
		do       func()
		isOutage bool
	}{
		{"calm", func() {}, false},
		{"a deploy", func() { owner.Deploy("shop", server, "-e", "VERSION=2") }, false},
		{"a roll", rollAll, false},
		{"a drain of the busy app's home", drainHomeOf("shop"), false},
		{"a drain of the site's home", drainHomeOf("blog"), false},
		{"a stop of all nodes", stopAll, true},
	} {
		v.during(c, step.do)
		hadOutage = hadOutage || step.isOutage
		billed := map[string]tally{}
		agrees := func() bool {
			for _, row := range billOf(c, "acme").Apps {
				f := row.Total
				billed[row.Name] = tally{Requests: f.Requests, Errors: f.Errors, Refused: f.Refused, BytesIn: f.BytesIn, BytesOut: f.BytesOut}
			}
			for name, seen := range v.tallies {
				if hadOutage { // which may hide refusals
					seen.Refused = min(seen.Refused, billed[name].Refused)
				}
				if seen.Broken = 0; seen != billed[name] {
					return false
				}
			}
			return true
		}
		for end := time.Now().Add(90 * time.Second); !agrees() && time.Now().Before(end); {
			wait.For(c.Context(), time.Second)
		}
		t.Logf("after %s\n  seen   %+v\n  billed %+v", step.name, v.tallies, billed)
		require.True(t, agrees(), step.name)
	}
}
