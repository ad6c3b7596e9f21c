package proxy_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// farPipes take a while to connect.
type farPipes struct{ pipes }

const dialTime = 10 * time.Millisecond

func (p *farPipes) DialContext(ctx context.Context, kind, addr string) (net.Conn, error) {
	time.Sleep(dialTime)
	return p.pipes.DialContext(ctx, kind, addr)
}

func TestAnEntryConnectsToAnUnexpectedHomeDuringTheWake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		var woken, reached atomic.Int64
		r := newRigOn(t, new(farPipes), 0, func(http.ResponseWriter, *http.Request) { reached.Store(time.Now().UnixNano()) })
		r.replicas = []peer.ID{relayID, homeID}
		r.locate = func(context.Context) (stack.Answer, error) {
			stack.TellComing(r.peers[homeID-1], 1)
			time.Sleep(10 * dialTime)
			woken.Store(time.Now().UnixNano())
			return stack.Answer{Node: homeID, Ready: true}, nil
		}
		require.Equal(t, http.StatusOK, r.open(r.request(http.MethodGet, "/", nil)).StatusCode)
		require.Equal(t, dialTime, time.Duration(reached.Load()-woken.Load()), "only the app is dialled afterwards")
	})
}
