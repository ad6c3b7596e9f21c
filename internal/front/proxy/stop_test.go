package proxy_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/stack"
)

func TestAHomeThatStopsDropsNoRequestThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, func(http.ResponseWriter, *http.Request) {})
	r.locate = r.locateMoved
	var stopped atomic.Bool
	var visitors errgroup.Group
	for range 8 {
		visitors.Go(func() error {
			for !stopped.Load() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url, nil)
				request.Host = "shop.localhost"
				reply, err := r.server.Client().Do(request)
				if err != nil {
					return err
				}
				if reply.Body.Close(); reply.StatusCode != http.StatusOK {
					return fmt.Errorf("got %s", reply.Status)
				}
			}
			return nil
		})
	}
	require.Eventually(t, func() bool { return r.reached.Load() > 100 }, time.Minute, time.Millisecond)
	r.gone.Store(true)
	require.NoError(t, r.proxies[1].Shutdown(t.Context()))
	stopped.Store(true)
	require.NoError(t, visitors.Wait())
}

func (r *rig) locateMoved(context.Context) (stack.Answer, error) {
	if r.gone.Load() {
		return stack.Answer{Node: relayID, Ready: true}, nil
	}
	return stack.Answer{Node: homeID, Ready: true}, nil
}

// stallBytes is more than a handshake or a call writes at once.
const stallBytes = 3000

// stallingWires run stall ahead of the first large write on a connection that they have dialled.
type stallingWires struct {
	loopback
	stall atomic.Pointer[func()]
}

func (w *stallingWires) DialContext(ctx context.Context, kind, addr string) (net.Conn, error) {
	conn, err := w.loopback.DialContext(ctx, kind, addr)
	if err != nil {
		return nil, err
	}
	return stallingConn{conn.(*net.TCPConn), w}, nil
}

type stallingConn struct {
	*net.TCPConn
	wires *stallingWires
}

func (c stallingConn) Write(p []byte) (int, error) {
	if len(p) >= stallBytes {
		if stall := c.wires.stall.Swap(nil); stall != nil {
			(*stall)()
		}
	}
	return c.TCPConn.Write(p)
}

func TestAnEntryThatStallsThroughItsHomesStopLosesNoRequest(t *testing.T) {
	for _, way := range []string{"remote", "relayed"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			wires := new(stallingWires)
			r := starter(t, way, wires)(echo)
			r.locate, r.client = r.locateMoved, onceOver(new(loopback))
			wires.stall.Store(new(func() {
				r.gone.Store(true)
				assert.NoError(t, r.proxies[1].Shutdown(t.Context()))
				_ = r.peers[1].Close()
				time.Sleep(100 * time.Millisecond) // for the entry to notice
			}))
			sent := strings.Repeat("x", 8*stallBytes)
			_, got := r.post("/", sent)
			require.True(t, r.gone.Load())
			require.True(t, got == sent, got)
			require.EqualValues(t, 1, r.reached.Load())
		})
	}
}

func TestAnEntryThatStopsWaitsForItsWebSockets(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, onSocket(func(conn *net.TCPConn, in io.Reader, _ *http.Request) {
		fmt.Fprint(conn, switchedHead)
		readToEnd(in)
	}))
	conn := r.upgrade()
	require.NoError(t, r.server.Config.Shutdown(t.Context()))
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	r.proxies[0].AwaitUpgrades(brief)
	require.Error(t, brief.Err())

	require.NoError(t, conn.Close())
	r.proxies[0].AwaitUpgrades(t.Context())
}
