package proxy_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/proxy"
	"tidewell/internal/pace"
	"tidewell/internal/stack"
)

func neverWakes(ctx context.Context) (stack.Answer, error) {
	<-ctx.Done()
	return stack.Answer{}, ctx.Err()
}

func TestTimeInTheKernelsQueueCountsTowardsARefusal(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	r.locate = neverWakes
	r.lag.Store(int64(2 * time.Second))
	began := time.Now()
	resp, _ := r.post("/", "late")
	requireOutcome(t, resp, http.StatusServiceUnavailable, proxy.Refused)
	require.Less(t, time.Since(began), 5*time.Second)
}

func TestSoDoesTheTimeThatItsHandshakeLayThere(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP2 ", isHTTP2), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 0, echo)
			r.locate = neverWakes
			r.lag.Store(int64(2 * time.Second))
			addr, config := r.overTLS()
			r.url = "https://" + addr
			began := time.Now()
			resp, err := (&http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: isHTTP2}).RoundTrip(r.request(http.MethodGet, "/", nil))
			require.NoError(t, err)
			defer resp.Body.Close()
			requireOutcome(t, resp, http.StatusServiceUnavailable, proxy.Refused)
			require.Less(t, time.Since(began), 5*time.Second)
		})
	}
}

func TestARequestThatQueuedForFiveSecondsIsServedButNeverRefused(t *testing.T) {
	for status, locate := range map[int]func(context.Context) (stack.Answer, error){
		http.StatusOK:             func(context.Context) (stack.Answer, error) { return stack.Answer{Node: homeID, Ready: true}, nil },
		http.StatusGatewayTimeout: func(context.Context) (stack.Answer, error) { return stack.Answer{}, stack.ErrNoRelease },
	} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 0, echo)
			r.locate = locate
			r.lag.Store(int64(5200 * time.Millisecond))
			resp, _ := r.post("/", "late")
			require.Equal(t, status, resp.StatusCode)
			require.Equal(t, status != http.StatusOK, resp.Header.Get("Retry-After") != "", "it was not sent")
		})
	}
}

func TestARequestWhoseSmallBodyCameLateIsNotRefusedLate(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	var refused atomic.Bool
	r.admit = func() error {
		if refused.Swap(true) {
			return nil
		}
		return pace.ErrBusy
	}
	body, sender := io.Pipe()
	go func() {
		_, _ = io.WriteString(sender, "la")
		time.Sleep(6 * time.Second)
		_, err := io.WriteString(sender, "te")
		sender.CloseWithError(err)
	}()
	request := r.request(http.MethodPost, "/", body)
	request.ContentLength = 4
	_, answer := r.do(request)
	require.Equal(t, "late", answer)
}

// The entry stalls past the 5 s while it holds the request, and the app is up by then.
func TestARequestThatCanNoLongerBeRefusedIsForwarded(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	var stalled atomic.Bool
	r.admit = func() error {
		if stalled.Swap(true) {
			return nil
		}
		time.Sleep(5 * time.Second)
		return context.DeadlineExceeded
	}
	_, body := r.post("/", "late")
	require.Equal(t, "late", body)
	require.EqualValues(t, 1, r.reached.Load())
}

// A starved home's refusal arrives after the 5 s, and it has no room at the next tries either.
func TestAnOverdueRequestIsOfferedUntilItsHomeHasRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	var tries atomic.Int64
	r.admit = func() error {
		if try := tries.Add(1); try == 1 {
			time.Sleep(5 * time.Second)
		} else if try > 3 {
			return nil
		}
		return pace.ErrBusy
	}
	_, body := r.post("/", "late")
	require.Equal(t, "late", body)
	require.EqualValues(t, 1, r.reached.Load())
}

func TestARequestWaitsOutAPlannedHandOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	r.moving.Store(true)
	var tries atomic.Int64
	r.locate = func(ctx context.Context) (stack.Answer, error) {
		if tries.Add(1) == 1 {
			<-ctx.Done()
			return stack.Answer{}, ctx.Err()
		}
		return stack.Answer{Node: homeID, Ready: true}, nil
	}
	_, body := r.post("/", "late")
	require.Equal(t, "late", body)
	require.EqualValues(t, 1, r.reached.Load())
}

// A starved replica answers only some questions in time, and the new home is slow at first.
func TestARequestWaitsIfAHandOverWasLatelyReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	var tries atomic.Int64
	r.locate = func(ctx context.Context) (stack.Answer, error) {
		if tries.Add(1)%2 == 1 {
			<-ctx.Done()
			return stack.Answer{}, ctx.Err()
		}
		return stack.Answer{Node: homeID, Ready: true}, nil
	}
	for _, reported := range []bool{true, false} {
		r.moving.Store(reported)
		_, body := r.post("/", "late")
		require.Equal(t, "late", body)
		time.Sleep(600 * time.Millisecond) // until the home is no longer trusted
	}
}
