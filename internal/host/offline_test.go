package host

import (
	"bytes"
	"io"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestNothingLeavesUntilAReleaseTurnsOutboundTrafficOn(t *testing.T) {
	t.Parallel()
	s := newStack(t, newHost(t, Options{}), "testdata/puppet")
	outside := newWorld(t, s.host)
	s.spec.NewDatabase, s.spec.Release = true, s.spec.Release.WithOff(app.CallingOut)
	s.restart()
	const call = `new Promise((done) => require("net").connect(80, "` + publicAddr + `").on("data", done).on("error", () => done("cut")).write("echo"))`
	require.Equal(t, "cut", s.eval(call))
	s.sleep()
	require.Equal(t, "EREFUSED", s.eval(`require("dns").promises.resolve4("mail.example").catch((e) => e.code)`))
	require.Equal(t, "cut", s.mustRun(`node -e '`+call+`.then(console.log)'`))
	require.Empty(t, outside.connections())
	require.Contains(t, s.logText(), "tidewell turn on test outbound")

	next := app.Release{Version: 2, Web: shell(`node -e '` + call + `.then((answer) => answer == "echo" && require("./server.js"))'`)}
	candidate, err := s.Replace(s.context(), next, s.spec.BundleDir, io.Discard, nil)
	require.NoError(t, err)
	candidate.Promote()
	require.Equal(t, "echo", s.eval(call))
}

func TestACommandThatIsKeptInLeavesTheAppItsWayOut(t *testing.T) {
	t.Parallel()
	s := newStack(t, newHost(t, Options{}), "testdata/puppet")
	outside := newWorld(t, s.host)
	s.spec.NewDatabase = true
	s.restart()
	const call = `new Promise((done) => require("net").connect(80, "` + publicAddr + `").on("data", done).on("error", () => done("cut")).write("echo"))`
	require.Equal(t, "echo", s.eval(call))

	var printed bytes.Buffer
	stdin, letEnd := io.Pipe()
	tried, ended := make(chan netip.AddrPort, 1), make(chan error)
	go func() {
		_, err := s.Run(s.context(), RunSpec{
			Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell(`node -e '` + call + `.then(console.log)'; cat`),
			Stdin: stdin, Stdout: &printed, KeptIn: func(to netip.AddrPort, _ bool) { tried <- to },
		})
		ended <- err
	}()
	select {
	case to := <-tried:
		require.Equal(t, publicAddr+":80", to.String())
	case <-s.context().Done():
		t.Fatal("the command was let out")
	}
	require.Equal(t, "echo", s.eval(call))
	require.NoError(t, letEnd.Close())
	require.NoError(t, <-ended)
	require.Equal(t, "cut\n", printed.String())
	require.Len(t, outside.connections(), 2)
}
