package proxy_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// The sockets of a killed node take what is sent to them until the last of its threads has gone.
func TestRequestWaitsForTheSuccessorOfAHomeThatIsDying(t *testing.T) {
	r := newRig(t, 0, echo)
	var dying, dead atomic.Bool
	die := func() {
		time.Sleep(100 * time.Millisecond)
		dead.Store(true)
		_ = r.peers[1].Close()
	}
	r.ping = func(context.Context) error {
		if dying.Load() {
			die()
			return peer.ErrUnreachable
		}
		return nil
	}
	r.admit = func() error {
		if dying.Load() && !dead.Load() {
			die()
			return context.Canceled
		}
		return nil
	}
	r.locate = func(context.Context) (stack.Answer, error) {
		if dying.Load() {
			return stack.Answer{Node: relayID, Ready: true}, nil
		}
		return stack.Answer{Node: homeID, Ready: true}, nil
	}
	r.replicas = []peer.ID{homeID, relayID}
	r.post("/", "first")
	dying.Store(true)
	resp, body := r.post("/", "second")
	requireOutcome(t, resp, http.StatusOK, "")
	require.Equal(t, "second", body)
	require.EqualValues(t, 2, r.reached.Load())
}
