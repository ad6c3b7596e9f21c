package repair

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

func TestADrainsPollOutlastsABrokenConnection(t *testing.T) {
	var network peertest.Network
	dialled := make(chan net.Conn, 2)
	caller := network.Start(t, peer.Options{Self: 1, Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, addr)
		dialled <- conn
		return conn, err
	}})
	drained := network.Start(t, peer.Options{Self: 2})
	cut := sync.OnceFunc(func() { _ = (<-dialled).Close() })
	peer.Handle(drained, pollCall, func(context.Context, peer.ID, uint64) (drainProgress, error) {
		cut()
		return drainProgress{ReplicasLeft: 7}, nil
	})
	now, err := pollDrain(t.Context(), caller, 2, 0)
	require.NoError(t, err)
	require.Equal(t, 7, now.ReplicasLeft)

	require.NoError(t, drained.Close())
	<-dialled
	_, err = pollDrain(t.Context(), caller, 2, 0)
	require.ErrorIs(t, err, peer.ErrUnreachable)
}
