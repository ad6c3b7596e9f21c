package host

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestOnlyAnEndThatTheAppMeantLooksClean(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	// endAfter has the app begin a body that has no length, and run a script.
	endAfter := func(script string, then func()) error {
		conn, err := s.Dial(s.context(), app.Web)
		require.NoError(t, err)
		defer conn.Close()
		script = `request.socket.write("HTTP/1.0 200 OK\r\n\r\n"); new Promise(() => { ` + script + ` })`
		fmt.Fprintf(conn, "POST / HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(script), script)
		_, err = conn.Read(make([]byte, 1))
		require.NoError(t, err)
		then()
		_, err = io.ReadAll(conn)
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
