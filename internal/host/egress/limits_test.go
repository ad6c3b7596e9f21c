package egress

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupsPastThoseThatAreOutWaitTheirTurn(t *testing.T) {
	const lookups = 2 * maxQueriesOut
	turn := make(chan struct{})
	b := newBench(t, func(ctx context.Context) error {
		select {
		case <-turn:
			return ErrOff
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	app := b.keep(net.Dial("udp", b.resolver.LocalAddr().String()))
	for sent := range lookups {
		_, err := app.Write(make([]byte, 12))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return len(b.queries) > sent }, 10*time.Second, 100*time.Microsecond)
	}
	for range lookups {
		turn <- struct{}{}
		_, err := app.Read(make([]byte, 12))
		require.NoError(t, err)
	}
}

func TestConnectionsToTheStacksOwnServersAreNotOutbound(t *testing.T) {
	b := newBench(t, openGate, func(opts *Options) {
		opts.Diverted = func(conn *net.TCPConn) error {
			_, err := io.Copy(conn, struct{ io.Reader }{conn})
			return err
		}
	})
	for range MaxConnections + 10 {
		app := b.call()
		b.pass(app, app, 1)
	}
}
