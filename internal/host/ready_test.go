package host

import (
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
	}
}
