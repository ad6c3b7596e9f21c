package host

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestAReleaseThatDoesNotAnswerReplacesNothingButStillBoots(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	// Each gives up once it has turned three checks down, so that the test need not wait out the minute.
	for healthPath, server := range map[string]string{
		"": `net.createServer((c) => c.on("error", () => {}).on("data", () => (c.destroy(), count())))`,
		"/up": `http.createServer((q, r) => q.headers["x-forwarded-proto"] ? r.writeHead(500).end(count) :
			r.writeHead(301, {Location: "https://" + q.headers.host + q.url}).end())`,
	} {
		release := s.nextRelease("red")
		release.HealthPath = healthPath
		release.Web = []string{"node", "-e", "let n = 0; const count = () => ++n > 3 && process.exit(3); " + server + ".listen(process.env.PORT)"}
		_, err := s.Replace(s.context(), release, s.spec.BundleDir, nil, nil)
		require.ErrorContains(t, err, "before it was ready: GET /")
		s.spec.Release = release
		s.restart()
		require.NoError(t, s.Ensure(s.context(), app.Web))
		release.Version++
		candidate, err := s.Replace(s.context(), release, s.spec.BundleDir, nil, nil)
		require.NoError(t, err, "a restart")
		candidate.Abandon()
	}
}

func TestFilesWhoseHandlerFailsReplaceOnlyAVersionThatFailsToo(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	// Node turns an unknown method down by itself. The 500s end before the minute does.
	const works, crashes, fails = "r.end()", `require("forgotten")`, "r.writeHead(500).end(() => ++n > 3 && process.exit(3))"
	release := func(bundle, handler, port string) app.Release {
		next := s.nextRelease("red")
		next.Bundle, next.Env["PORT"] = bundle, port
		next.Web = []string{"node", "-e", "let n = 0; http.createServer((q, r) => " + handler + ").listen(process.env.PORT)"}
		return next
	}
	for _, port := range []string{"", "3000"} { // with which the current version stops first
		for handlers, goesLive := range map[[2]string]bool{{works, crashes}: false, {works, fails}: false, {fails, fails}: true, {crashes, crashes}: true} {
			s.spec.Release = release("old", handlers[0], port)
			s.restart()
			require.NoError(t, s.Ensure(s.context(), app.Web))
			current := s.running()[app.Web]
			candidate, err := s.Replace(s.context(), release("new", handlers[1], port), s.spec.BundleDir, nil, nil)
			require.Equal(t, goesLive, err == nil, "%v: %v", handlers, err)
			require.Equal(t, port != "", current.leaving(), "the version that serves is not tried")
			if goesLive {
				candidate.Abandon()
			}
		}
	}
}

func TestADeploySaysIfItsHealthCheckWasTurnedAway(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	release := s.nextRelease("red")
	release.HealthPath, release.Web = "/up", []string{"node", "-e", "http.createServer((q, r) => r.writeHead(400).end()).listen(process.env.PORT)"}
	var out strings.Builder
	candidate, err := s.Replace(s.context(), release, s.spec.BundleDir, &out, nil)
	require.NoError(t, err)
	candidate.Abandon()
	require.Contains(t, out.String(), "ended at status 400")
}

func TestAReleaseThatTurnsAllAwayReplacesOnlyOneThatDoesToo(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for _, c := range []struct {
		healthPath, current, next string
		goesLive                  bool
	}{
		{"", "200", "400", false},
		{"", "404", "503", false},
		{"", "200", "404", false},
		{"", "404", "404", true},
		{"", "400", "400", true},
		{"", "200", `503, {"Retry-After": 60}`, true},
		{"/up", "200", "404", false},
		{"/up", "400", "400", true},
		{"/up", "200", "401", true},
	} {
		release := func(bundle, head string) app.Release {
			next := s.nextRelease("red")
			next.Bundle, next.HealthPath = bundle, c.healthPath
			next.Web = []string{"node", "-e", "let n = 0; http.createServer((q, r) => r.writeHead(" + head + ").end(() => ++n > 5 && process.exit(3))).listen(process.env.PORT)"}
			return next
		}
		s.spec.Release = release("old", c.current)
		s.restart()
		require.NoError(t, s.Ensure(s.context(), app.Web))
		candidate, err := s.Replace(s.context(), release("new", c.next), s.spec.BundleDir, nil, nil)
		require.Equal(t, c.goesLive, err == nil, "%+v: %v", c, err)
		if c.goesLive {
			candidate.Abandon()
		}
	}
}

func TestTheCurrentReleaseIsNotBootedForA404OrAfterAMigration(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for _, status := range []string{"404", "403"} {
		release := func(bundle string) app.Release {
			next := s.nextRelease("red")
			next.Bundle, next.Migrate = bundle, shell("true")
			next.Web = []string{"node", "-e", "console.log('boot of " + bundle + status + "'); http.createServer((q, r) => r.writeHead(" + status + ").end()).listen(process.env.PORT)"}
			return next
		}
		s.spec.Release = release("old")
		s.restart()
		require.NoError(t, s.Ensure(s.context(), app.Web))
		candidate, err := s.Replace(s.context(), release("new"), s.spec.BundleDir, nil, nil)
		require.NoError(t, err)
		require.False(t, candidate.HasFrontPage())
		candidate.Abandon()
		eventually(t, "the log has the new boot", func() bool { return strings.Contains(s.logText(), "boot of new"+status) })
		require.Equal(t, 1, strings.Count(s.logText(), "boot of old"+status), status)
	}
}

func TestAReleaseThatStopsFirstOrIsNotRunningIsNotBootedAfterAMigration(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		status         string
		runs, replaced bool
	}{
		"stops first":           {"403", true, true},
		"stops first, and well": {"200", true, false},
		"not running":           {"403", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := puppetStack(t, Options{})
			release := func(bundle, status string) app.Release {
				next := s.nextRelease("red")
				next.Bundle, next.Migrate = bundle, shell("true")
				next.Web = []string{"node", "-e", "console.log('boot of " + bundle + "'); let n = 0;" +
					"http.createServer((q, r) => r.writeHead(" + status + ").end(() => ++n > 5 && process.exit(3))).listen(process.env.PORT)"}
				return next
			}
			s.spec.Release = release("old", c.status)
			s.spec.HasFiles = func(context.Context) (bool, error) { return c.runs, nil }
			s.restart()
			boots := 0
			if c.runs {
				require.NoError(t, s.Ensure(s.context(), app.Web))
				boots++
			}
			candidate, err := s.Replace(s.context(), release("new", "403"), s.spec.BundleDir, nil, nil)
			if !c.replaced {
				require.ErrorContains(t, err, "403")
				return
			}
			require.NoError(t, err)
			candidate.Promote()
			eventually(t, "the log has the new boot", func() bool { return strings.Contains(s.logText(), "boot of new") })
			require.Equal(t, boots, strings.Count(s.logText(), "boot of old"))
		})
	}
}

func TestAReleaseThatIsNotRunningIsKnownByWhatItServed(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for _, hadPage := range []bool{false, true} {
		s.spec.Release.Bundle, s.spec.Release.HasFrontPage = "old", hadPage
		s.restart()
		next := s.nextRelease("red")
		next.Bundle, next.Web = "new", []string{"node", "-e", "let n = 0; http.createServer((q, r) => r.writeHead(404).end(() => ++n > 5 && process.exit(3))).listen(process.env.PORT)"}
		candidate, err := s.Replace(s.context(), next, s.spec.BundleDir, nil, nil)
		require.Equal(t, hadPage, err != nil, "%v", err)
		if err == nil {
			candidate.Abandon()
		}
	}
}
