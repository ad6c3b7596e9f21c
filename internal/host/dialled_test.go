package host

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
)

// beginBody has the app begin a body that has no length, and run a script.
func (s *testStack) beginBody(script string) net.Conn {
	conn, err := s.Dial(s.context(), app.Web)
	require.NoError(s.t, err)
	script = `request.socket.write("HTTP/1.0 200 OK\r\n\r\n"); new Promise(() => { ` + script + ` })`
	fmt.Fprintf(conn, "POST / HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(script), script)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(s.t, err)
	return conn
}

func TestOnlyAnEndThatTheAppMeantLooksClean(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	endAfter := func(script string, then func()) error {
		conn := s.beginBody(script)
		defer conn.Close()
		then()
		_, err := io.ReadAll(conn)
		return err
	}
	require.NoError(t, endAfter("request.socket.end()", func() {}))
	for _, crash := range []string{`process.kill(process.pid, "SIGKILL")`, "process.exit(1)"} {
		crashing := s.running()[app.Web]
		require.ErrorIs(t, endAfter(crash, func() {}), errEndedByForce, crash)
		<-crashing.gone
		s.eval("0")
	}
	stop := func() { s.running()[app.Web].stop("it was replaced") }
	s.eval(`process.on("SIGTERM", () => process.exit(0)); 0`)
	require.ErrorIs(t, endAfter("", stop), errEndedByForce)
}

func TestAnAppMayEndAnUpgradedConnectionUntilItsStopIsOverdue(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	endOfStop := func(handler string, patience time.Duration) error {
		conn := s.beginBody("")
		defer conn.Close()
		conn.(upstream.AppConn).NoteUpgrade()
		s.eval(`process.on("SIGTERM", () => { ` + handler + ` }); 0`)
		leaving := s.running()[app.Web]
		leaving.StopTimeout = patience
		leaving.stop("it was replaced")
		_, err := io.ReadAll(conn)
		<-leaving.gone
		return err
	}
	require.NoError(t, endOfStop("process.exit(0)", time.Minute))
	require.ErrorIs(t, endOfStop("", time.Millisecond), errEndedByForce)
}

func TestAnAppThatStopsSendingIsToldFromOneThatCloses(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	conn := s.beginBody("globalThis.kept = request.socket.end()")
	defer conn.Close()
	_, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.True(t, conn.(upstream.AppConn).IsHeld())
	s.eval("kept.destroy(); 0")
	require.False(t, conn.(upstream.AppConn).IsHeld())
}

func TestABodyThatAChildBrokeOffEndsAsOnPlainLinux(t *testing.T) {
	t.Parallel()
	conn := puppetStack(t, Options{}).beginBody(`require("child_process").spawn("sh", ["-c", "sleep 0.1; printf half; kill -SEGV $$"],
		{stdio: ["ignore", request.socket, "ignore"]}); request.socket.destroy()`)
	defer conn.Close()
	body, err := io.ReadAll(conn)
	require.Contains(t, string(body), "half")
	require.Equal(t, readFromPlainChildThatCrashes(t), err)
}

func readFromPlainChildThatCrashes(t *testing.T) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	socket, err := server.(*net.TCPConn).File()
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), "sh", "-c", "printf half; kill -SEGV $$")
	child.Stdout, child.Dir = socket, t.TempDir()
	require.NoError(t, errors.Join(server.Close(), child.Start(), socket.Close()))
	require.ErrorContains(t, child.Wait(), "segmentation fault")
	body, err := io.ReadAll(client)
	require.Equal(t, "half", string(body))
	return err
}
