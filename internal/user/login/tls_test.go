package login

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// tunnelled returns a caller's end of a login, and what the server gets of it. An admitted caller is greeted.
func tunnelled(t *testing.T) (caller net.Conn, passed <-chan string) {
	caller, tunnel := net.Pipe()
	t.Cleanup(func() { _ = caller.Close() })
	got := make(chan string, 1)
	go func() {
		defer close(got)
		defer tunnel.Close()
		if admitted, err := Postgres(tunnel, secret, false); err == nil {
			_, _ = io.WriteString(admitted, "hello")
			all, _ := io.ReadAll(admitted)
			got <- string(all)
		}
	}()
	return caller, got
}

func exchange(t *testing.T, conn net.Conn, sent string, answerBytes int) string {
	_, err := io.WriteString(conn, sent)
	require.NoError(t, err)
	answer := make([]byte, answerBytes)
	_, err = io.ReadFull(conn, answer)
	require.NoError(t, err)
	return string(answer)
}

func TestATunnelsCallerMayAskForTLS(t *testing.T) {
	caller, passed := tunnelled(t)
	require.Equal(t, "S", exchange(t, caller, askForTLS, 1))
	secured := tls.Client(caller, &tls.Config{InsecureSkipVerify: true}) // as sslmode=require does
	require.Equal(t, "R\x00\x00\x00\x08\x00\x00\x00\x03", exchange(t, secured, startup, 9))
	require.Equal(t, "hello", exchange(t, secured, myPassword+secret+"\x00", 5))
	exchange(t, secured, "query", 0)
	require.NoError(t, secured.CloseWrite())
	require.Equal(t, startup+"query", <-passed)
}
