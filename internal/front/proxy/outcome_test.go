package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/proxy"
	"tidewell/internal/front/upstream"
	"tidewell/internal/pace"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

func requireOutcome(t *testing.T, resp *http.Response, status int, outcome proxy.Outcome) {
	t.Helper()
	require.Equal(t, status, resp.StatusCode)
	require.EqualValues(t, outcome, resp.Header.Get(proxy.ErrorHeader))
	require.Equal(t, outcome == proxy.Refused, resp.Header.Get("Retry-After") != "")
}

func TestAClientThatIsStillSendingGetsItsRefusalOverTCP(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	r.locate = func(context.Context) (stack.Answer, error) { return stack.Answer{}, errors.New("boot failed") }
	unfinished, _ := io.Pipe()
	defer unfinished.Close()
	requireOutcome(t, r.open(r.request(http.MethodPost, "/", unfinished)), http.StatusServiceUnavailable, proxy.Refused)
}

func TestSlowWakeIsRefusedWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	inFakeTime(t, "remote", func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(echo)
		r.locate = neverWakes
		unfinished, _ := io.Pipe() // a client that is still sending must get its refusal too
		defer unfinished.Close()
		began := time.Now()
		requireOutcome(t, r.open(r.request(http.MethodPost, "/", unfinished)), http.StatusServiceUnavailable, proxy.Refused)
		require.Less(t, time.Since(began), 5*time.Second)
		require.Zero(t, r.reached.Load())
	})
}

func TestHomeRefusals(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(echo)
		var admits atomic.Int64
		r.admit = func() error {
			switch admits.Add(1) {
			case 1:
				return fmt.Errorf("%w: %w", stack.ErrUnavailable, pace.ErrBusy)
			case 2:
				return stack.ErrHealthy
			case 3, 4:
				return &stack.Elsewhere{Node: 1}
			}
			return nil
		}
		resp, _ := r.post("/", "overloaded")
		requireOutcome(t, resp, http.StatusServiceUnavailable, proxy.Refused)
		resp, _ = r.post("/health", "")
		requireOutcome(t, resp, http.StatusOK, "")
		require.Zero(t, r.reached.Load())

		_, body := r.post("/", "follows the home")
		require.Equal(t, "follows the home", body)
		require.EqualValues(t, 1, r.reached.Load())
	})
}

func TestRequestThatReachedTheAppIsNeverResent(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, req *http.Request) {
			switch req.URL.Path {
			case "/crash":
				panic(http.ErrAbortHandler)
			case "/pose":
				w.Header().Set(proxy.ErrorHeader, "misdirected")
				w.Header().Set(proxy.WakeHeader, "image")
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		r.do(r.request(http.MethodGet, "/", nil)) // net/http would resend a GET on a kept connection
		resp, _ := r.do(r.request(http.MethodGet, "/crash", nil))
		requireOutcome(t, resp, http.StatusBadGateway, proxy.Unknown)
		resp, _ = r.do(r.request(http.MethodGet, "/pose", nil))
		requireOutcome(t, resp, http.StatusServiceUnavailable, "")
		require.Empty(t, resp.Header.Get(proxy.WakeHeader))
		require.EqualValues(t, 3, r.reached.Load())

		r.do(r.request(http.MethodGet, "/", nil))
		r.app.CloseClientConnections()
		resp, _ = r.post("/", "after the app closed its idle connection")
		requireOutcome(t, resp, http.StatusOK, "")
	})
}

func TestLostHomeEndsItsRequestsAtOnce(t *testing.T) {
	for name, lose := range map[string]func(*rig){"fenced": func(r *rig) { r.fence() }, "dead": func(r *rig) { _ = r.peers[1].Close() }} {
		t.Run(name, func(t *testing.T) {
			var r *rig
			r = newRig(t, 0, func(_ http.ResponseWriter, req *http.Request) { lose(r); <-req.Context().Done() })
			resp, _ := r.post("/", "")
			requireOutcome(t, resp, http.StatusBadGateway, proxy.Unknown)
			require.EqualValues(t, 1, r.reached.Load())
		})
	}
}

func TestNoOutputPassesAClosedGate(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		var closed atomic.Bool
		next := make(chan struct{})
		r := start(func(w http.ResponseWriter, req *http.Request) {
			if req.URL.Path == "/stream" {
				fmt.Fprint(w, "fresh")
				w.(http.Flusher).Flush()
				<-next
			}
			fmt.Fprint(w, "stale")
		})
		r.gate = func(context.Context) error {
			if closed.Load() {
				return stack.ErrUnavailable
			}
			return nil
		}
		stream := r.open(r.request(http.MethodGet, "/stream", nil))
		_, err := io.ReadFull(stream.Body, make([]byte, len("fresh")))
		require.NoError(t, err)
		closed.Store(true)
		close(next)
		rest, err := io.ReadAll(stream.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a cut response must not look whole")
		require.Empty(t, rest)

		resp, body := r.post("/", "")
		requireOutcome(t, resp, http.StatusBadGateway, proxy.Unknown)
		require.NotContains(t, body, "stale")
		require.EqualValues(t, 2, r.reached.Load())
	})
}

func TestShortBodyDoesNotLookWhole(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
			fmt.Fprint(w, "ten bytes.")
		})
		_, err := io.ReadAll(r.open(r.request(http.MethodGet, "/", nil)).Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		resp, _ := r.do(r.request(http.MethodHead, "/", nil))
		require.EqualValues(t, 100, resp.ContentLength)
	})
}

// nginx speaks HTTP/1.0 to what it fronts, unless told otherwise.
func TestCutBodyDoesNotLookWholeInHTTP10(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "half")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		})
		conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET / HTTP/1.0\r\nHost: shop.localhost\r\n\r\n")
		require.NoError(t, err)
		_, err = io.ReadAll(conn)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestHeldRequestsAreBounded(t *testing.T) {
	inFakeTime(t, "local", func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(echo)
		var held atomic.Int64
		full, release := make(chan struct{}), make(chan struct{})
		r.locate = func(context.Context) (stack.Answer, error) {
			if held.Add(1) == proxy.MaxHeldPerApp {
				close(full)
			}
			<-release
			return stack.Answer{}, errors.New("boot failed")
		}
		var clients sync.WaitGroup
		for range proxy.MaxHeldPerApp {
			req := r.request(http.MethodGet, "/", nil)
			clients.Go(func() {
				if resp, err := r.client.Do(req); assert.NoError(t, err) {
					_ = resp.Body.Close()
				}
			})
		}
		<-full
		resp, body := r.post("/", "")
		close(release)
		clients.Wait()
		requireOutcome(t, resp, http.StatusServiceUnavailable, proxy.Refused)
		require.Contains(t, body, "Too many")
		require.EqualValues(t, proxy.MaxHeldPerApp, held.Load())
	})
}

func TestGateRunsAheadOnlyOnceTheClientCanSendNoMore(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(_ http.ResponseWriter, req *http.Request) { _, _ = io.Copy(io.Discard, req.Body) })
		upgrade := r.request(http.MethodGet, "/", nil)
		upgrade.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
		for i, c := range []struct {
			req   *http.Request
			ahead int
		}{
			{r.request(http.MethodGet, "/", nil), 1},
			{r.request(http.MethodPost, "/", strings.NewReader("held")), 1},
			{r.request(http.MethodPost, "/", io.MultiReader(strings.NewReader("streamed"))), 0},
			{upgrade, 0},
		} {
			require.Equal(t, http.StatusOK, r.open(c.req).StatusCode)
			require.EqualValues(t, c.ahead, r.ahead.Swap(0), "request %d", i)
		}
	})
}

func TestRequestsThatWaitForAConnectionAreBoundedAndThoseInTheAppAreNot(t *testing.T) {
	inFakeTime(t, "local", func(t *testing.T, start func(http.HandlerFunc) *rig) {
		const waiting = proxy.MaxHeldPerApp
		answer, connect := make(chan struct{}), make(chan struct{})
		r := start(func(_ http.ResponseWriter, req *http.Request) {
			if req.URL.Path == "/slow" {
				<-answer
			}
		})
		r.pool = upstream.NewPool(func(ctx context.Context) (net.Conn, error) {
			if err := wait.On(ctx, connect); err != nil {
				return nil, err
			}
			return r.dialApp(ctx)
		})
		var clients sync.WaitGroup
		defer clients.Wait()
		defer close(answer)
		for range waiting {
			req := r.request(http.MethodGet, "/slow", nil)
			clients.Go(func() {
				if resp, err := r.client.Do(req); assert.NoError(t, err) {
					assert.Equal(t, http.StatusOK, resp.StatusCode)
					_ = resp.Body.Close()
				}
			})
		}
		require.Eventually(t, func() bool { return r.passes.Load() == waiting }, 10*time.Second, time.Millisecond)
		resp, _ := r.post("/", "")
		close(connect)
		requireOutcome(t, resp, http.StatusServiceUnavailable, proxy.Refused)
		require.Eventually(t, func() bool { return r.reached.Load() == waiting }, 10*time.Second, time.Millisecond)
		resp, _ = r.post("/", "")
		requireOutcome(t, resp, http.StatusOK, "")
	})
}
