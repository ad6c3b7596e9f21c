package schedule

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
)

const handlerTime = 48 * time.Hour

func slowApp() *upstream.Pool {
	return upstream.NewPool(func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if _, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				time.Sleep(handlerTime)
				_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
			}
		}()
		return near, nil
	})
}

func TestACallIsCutOnlyOnceItsSuccessorsPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, pool, id := &Scheduler{domain: "localhost"}, slowApp(), app.NewID("shop")
		results := make([]error, maxOpenCalls+1)
		for i := range results {
			go func() { _, results[i] = s.call(t.Context(), pool, id, "/nightly", time.Now()) }()
			time.Sleep(time.Hour)
		}
		time.Sleep(handlerTime)
		synctest.Wait()
		require.ErrorIs(t, results[0], errOvertaken)
		require.Equal(t, make([]error, maxOpenCalls), results[1:])
		require.Empty(t, s.calls.byTarget)
	})
}

func TestACallCountsOnlyIfItsRedirectsEndAtAnAnswer(t *testing.T) {
	for location, want := range map[string]struct {
		second, status string // the second request, if any, and the result unless it is a failure
	}{
		"https://shop.localhost/job?a=1": {"https shop.localhost/job?a=1", "200 OK"},
		"http://shop.example/job?a=1":    {" shop.example/job?a=1", "200 OK"},
		"/job/?a=1":                      {" shop.localhost/job/?a=1", `200 OK at "/job/?a=1"`},
		"/door?next=/job%3Fa%3D1":        {second: " shop.localhost/door?next=/job%3Fa%3D1"},
		"https://shop.localhost/done":    {second: "https shop.localhost/done"},
		"/en/job?a=1":                    {" shop.localhost/en/job?a=1", `200 OK at "/en/job?a=1"`},
		"/users/sign_in":                 {second: " shop.localhost/users/sign_in"},
		"/anmelden":                      {second: " shop.localhost/anmelden"},
		"https://login.example/":         {},
		"/job?a=1":                       {},
	} {
		asked := make(chan string, 3)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			assert.NotEmpty(t, r.Header.Get("Tidewell-Schedule"))
			if asked <- r.Header.Get("X-Forwarded-Proto") + " " + r.Host + r.RequestURI; len(asked) == 1 {
				http.Redirect(w, r, location, http.StatusMovedPermanently)
			} else if r.URL.Path == "/anmelden" {
				_, _ = io.WriteString(w, `<form><input name="p" type="password"></form>`)
			}
		}))
		pool := upstream.NewPool(func(context.Context) (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) })
		status, err := (&Scheduler{domain: "localhost"}).call(t.Context(), pool, app.NewID("shop"), "/job?a=1", time.Now())
		server.Close()
		close(asked)
		require.Equal(t, []any{want.status, want.status == ""}, []any{status, err != nil}, location)
		require.Equal(t, []string{" shop.localhost/job?a=1", want.second, ""}, []string{<-asked, <-asked, <-asked})
	}
}

func TestACallThatIsSentAwayToTheFrontPageHasFailed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			http.Redirect(w, r, "/", http.StatusFound)
		}
	}))
	defer server.Close()
	pool := upstream.NewPool(func(context.Context) (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) })
	_, err := (&Scheduler{domain: "localhost"}).call(t.Context(), pool, app.NewID("shop"), "/job", time.Now())
	require.ErrorContains(t, err, `200 OK at "/"`)
}
