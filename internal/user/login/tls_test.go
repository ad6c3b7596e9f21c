package login

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestATunnelsCallerMayAskForTLS(t *testing.T) {
	const sslRequest = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	caller, tunnel := net.Pipe()
	defer caller.Close()
	go func() {
		defer tunnel.Close()
		_, _ = Postgres(tunnel, "password", false)
	}()
	_, err := io.WriteString(caller, sslRequest)
	require.NoError(t, err)
	answer := make([]byte, 1)
	_, err = io.ReadFull(caller, answer)
	require.NoError(t, err)
	known.Bug(t, "tunnel-speaks-no-tls", func(t known.T) { require.Equal(t, "S", string(answer)) })
}
