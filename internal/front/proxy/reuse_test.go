package proxy_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const strayResponse = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nstray"

// careless answers with the path and the cookie, and reads no body. After the heads below it has more to say,
// which it holds back until another request comes: no look at an idle connection can find that.
func careless(w http.ResponseWriter, req *http.Request) {
	conn, buffered, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	heads := map[string]string{
		"/head": "200 OK\r\nContent-Length: 43", "/204": "204 No Content", "/304": "304 Not Modified", "/short": "200 OK\r\nContent-Length: 0",
	}
	for err := error(nil); err == nil; req, err = http.ReadRequest(buffered.Reader) {
		if head, ok := heads[req.URL.Path]; ok {
			fmt.Fprintf(conn, "HTTP/1.1 %s\r\n\r\n", head)
			_, _ = buffered.Peek(1)
			fmt.Fprint(conn, strayResponse)
			continue
		}
		answer := req.URL.Path + " for " + req.Header.Get("Cookie")
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(answer), answer)
	}
}

// kept is a client's connection that has brought a request already.
type kept struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
}

func (r *rig) keep(t *testing.T) kept {
	conn := r.send("")
	k := kept{t, conn, bufio.NewReader(conn)}
	k.ask("GET /", "", "")
	return k
}

func (k kept) ask(line, header, body string) string {
	_, err := fmt.Fprintf(k.conn, "%s HTTP/1.1\r\nHost: shop.localhost\r\n%sContent-Length: %d\r\n\r\n%s", line, header, len(body), body)
	require.NoError(k.t, err)
	method, _, _ := strings.Cut(line, " ")
	resp, err := http.ReadResponse(k.in, &http.Request{Method: method})
	require.NoError(k.t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	require.NoError(k.t, err)
	return string(answer)
}

func TestWhatAnExchangeLeavesBehindReachesNoLaterRequest(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		client := start(careless).keep(t)
		const cookie, smuggled = "Cookie: ann\r\n", "GET /other HTTP/1.1\r\nX-Rest: "
		for _, c := range [][2]string{{"HEAD /head"}, {"GET /204"}, {"GET /304"}, {"GET /", smuggled}, {"POST /", smuggled}} {
			client.ask(c[0], cookie, c[1])
			require.Equal(t, "/me for ann", client.ask("GET /me", cookie, ""), "after %s", c[0])
		}
	})
}

func TestTheRestOfATooLongResponseReachesNoStranger(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(careless)
		one, other := r.keep(t), r.keep(t)
		one.ask("GET /short", "", "")
		require.Equal(t, "/me for ", other.ask("GET /me", "", ""), "on another connection")
		one.ask("GET /short", "Cookie: ann\r\n", "")
		require.Equal(t, "/me for bob", one.ask("GET /me", "Cookie: bob\r\n", ""), "with another cookie")
		one.ask("GET /short", "X-Forwarded-For: 192.0.2.7\r\n", "")
		require.Equal(t, "/me for ", one.ask("GET /me", "X-Forwarded-For: 192.0.2.7\r\n", ""), "behind another proxy")
	})
}

func TestOneCallersRequestsShareAConnection(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		client := start(func(w http.ResponseWriter, req *http.Request) { fmt.Fprint(w, req.RemoteAddr) }).keep(t)
		last := ""
		for range 1000 { // the connection is kept for a moment only
			from := client.ask("GET /", "", "")
			if from == last {
				return
			}
			last = from
		}
		require.Fail(t, "every request had a connection of its own")
	})
}

func TestAnAppIsNotToldToCloseAfterAnOrdinaryBody(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		client := start(func(w http.ResponseWriter, req *http.Request) {
			_, _ = io.Copy(io.Discard, req.Body)
			fmt.Fprint(w, req.Close)
		}).keep(t)
		large := strings.Repeat("x", 50_000)
		require.Equal(t, "false", client.ask("POST /", "", `{"year": 2026}`), "Jetty would then end its answer by closing, so that a failed one looked whole")
		require.Equal(t, "false", client.ask("GET /", "", large[:2000]))
		require.Equal(t, "false", client.ask("DELETE /", "", large[:10_000]), "closing with any body unread would cut the answer")
		require.Equal(t, "false", client.ask("POST /", "Cookie: "+large[:7500]+"\r\n", large[:1000]), "a long head leaves a short body unread")
		require.Equal(t, "false", client.ask("POST /", "", large), "it may answer an upload first, and then read it")
		require.Equal(t, "false", client.ask("POST /", "", large[:10_000]), "closing with a form unread would cut the answer")
	})
}

func TestABodyThatReadsAsARequestIsTheLastOnItsConnection(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		client := start(func(w http.ResponseWriter, req *http.Request) {
			n, _ := io.Copy(io.Discard, req.Body)
			fmt.Fprint(w, req.Close, n)
		}).keep(t)
		const forged = "Tidewell-Schedule: now\r\n\r\n"
		for opening, isLast := range map[string]bool{
			"GET /cron HTTP/1.1\r\n" + forged:                           true,
			"\r\n\xa0post\thttp://a/cron\n" + forged:                    true,
			strings.Repeat(" ", 5000) + "GET /cron\n" + forged:          true,
			"{} the app reads this far:GET /cron HTTP/1.1\r\n" + forged: true,
			"OPTIONS * HTTP/1.1\nHost: a\n\nGET /cron\n" + forged:       true,
			"name=a&text=GET+/":                                         false,
			"SELECT * FROM orders":                                      false,
			"plain words":                                               false,
		} {
			for _, size := range []int{len(opening), 10_000, 100_000} {
				body := opening + strings.Repeat("x", size-len(opening))
				require.Equal(t, fmt.Sprint(isLast, size), client.ask("POST /", "", body), "%.40q", opening)
			}
		}
	})
}
