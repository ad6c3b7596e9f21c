package host

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

const (
	// greet gives a server's first answer, or the error's code. PostgreSQL is asked for TLS.
	defineGreet = `kept.greet = (port) => new Promise((done) => (kept[port] ??= require("net").connect(port, "127.0.0.1"))
		.once("data", (d) => done(String(d).trim())).once("error", (e) => done(e.code))
		.write(port == 6379 ? "PING\r\n" : Buffer.from("0000000804d2162f", "hex"))); 0`
)

func newAppStack(t *testing.T) *testStack {
	s := newStack(t, newHost(t, Options{}), "testdata/puppet")
	s.spec.NewDatabase = true
	s.restart()
	s.eval(defineGreet)
	return s
}

func TestAServerIsMadeAtItsFirstConnection(t *testing.T) {
	t.Parallel()
	s := newAppStack(t)
	s.mustRun("true")
	sealed := s.sleep()
	require.Zero(t, sealed.Parts[app.DB])
	require.Zero(t, sealed.Parts[app.Cache])
	s.eval("0")
	s.requireOrigins(FromImage, "", "")

	require.Equal(t, "+PONG", s.eval("kept.greet(6379)"))
	s.requireOrigins(FromImage, "", FromBoot)
	files, err := os.ReadDir(s.volume[app.DB])
	require.NoError(t, err)
	require.Empty(t, files)
	require.Equal(t, "1", s.mustRun(`psql -XAtc "SELECT 1" "$DATABASE_URL"`))

	for _, name := range app.Parts {
		s.crash(name)
	}
	s.sleep()
	s.eval("0")
	s.requireOrigins(FromBoot, FromBoot, FromBoot) // once used, they come first
}

func TestAFirstConnectionOutlastsASleep(t *testing.T) {
	t.Parallel()
	s := newAppStack(t)
	web := s.running()[app.Web]
	s.eval(`process.on("SIGUSR2", () => { kept.answer = kept.greet(6379); kept[6379].on("connect", () => (process.title = "held")) }); 0`)
	require.NoError(t, s.holdStarts(s.context())) // the connection comes between the steps of a freeze
	for _, pid := range s.pids("node\x00server.js") {
		require.NoError(t, syscall.Kill(pid, syscall.SIGUSR2))
	}
	eventually(t, "the app has connected", func() bool { return len(s.pids("held")) > 0 })
	require.NoError(t, web.freeze(s.context()))
	sealed, err := s.Save(s.context())
	require.NoError(t, err)
	s.spec.Sealed = sealed
	s.restart()
	require.Equal(t, "+PONG", s.eval("kept.answer"))
	require.Equal(t, "+PONG", s.eval("kept.greet(6379)"))
}
