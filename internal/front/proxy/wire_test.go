package proxy_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// send writes bytes to the entry on a new connection.
func (r *rig) send(format string, args ...any) *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(r.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = fmt.Fprintf(conn, format, args...)
	require.NoError(r.t, err)
	return conn.(*net.TCPConn)
}

func readResponse(t *testing.T, in *bufio.Reader) string {
	resp, err := http.ReadResponse(in, nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return fmt.Sprint(resp.StatusCode, " ", string(body))
}

func TestAClientThatHalfClosesGetsItsAnswer(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, req *http.Request) {
			size, _ := io.Copy(io.Discard, req.Body)
			pause, _ := time.ParseDuration(req.URL.RawQuery)
			time.Sleep(pause)
			fmt.Fprint(w, size)
		})
		slow := r.send("GET /?6s HTTP/1.1\r\nHost: shop.localhost\r\n\r\n")
		require.NoError(t, slow.CloseWrite())
		for _, version := range []string{"1.0", "1.1"} {
			for _, size := range []int{0, 100, 50_000} {
				conn := r.send("POST /?20ms HTTP/%s\r\nHost: shop.localhost\r\nContent-Length: %d\r\n\r\n%s", version, size, make([]byte, size))
				require.NoError(t, conn.CloseWrite())
				require.Equal(t, fmt.Sprint("200 ", size), readResponse(t, bufio.NewReader(conn)))
			}
		}
		require.Equal(t, "200 0", readResponse(t, bufio.NewReader(slow)))
	})
}

func TestTheAppLearnsThatItsClientHasLeft(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		arrived, ended := make(chan bool, 1), make(chan string, 3)
		r := start(func(w http.ResponseWriter, req *http.Request) {
			if req.URL.Path == "/events" {
				w.Header().Set("Content-Type", "text/event-stream")
				_ = http.NewResponseController(w).Flush()
			}
			arrived <- true
			<-req.Context().Done()
			ended <- req.URL.Path
		})
		for _, path := range []string{"/reset", "/events", "/poll"} {
			conn := r.send("GET %s HTTP/1.1\r\nHost: shop.localhost\r\n\r\n", path)
			<-arrived
			switch path {
			case "/reset":
				require.NoError(t, conn.SetLinger(0))
			case "/events":
				_, err := conn.Read(make([]byte, 4096))
				require.NoError(t, err)
			}
			require.NoError(t, conn.Close())
			select {
			case got := <-ended:
				require.Equal(t, path, got)
			case <-time.After(30 * time.Second): // before a keep-alive could tell
				require.Fail(t, "the request is still open", path)
			}
		}
	})
}

func TestResponseTrailers(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, req *http.Request) {
			body, _ := io.ReadAll(req.Body)
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			if len(body) > 0 {
				body = fmt.Appendf(nil, "%x\r\n%s\r\n", len(body), body)
			}
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nConnection: close\r\nSum: early\r\nTrailer: %s\r\n\r\n"+
				"%s0\r\nSum: 1\r\nTidewell-Error: refused\r\nContent-Length: 9\r\n\r\n", req.URL.RawQuery, body)
		})
		for _, announced := range []string{"", "Sum,Tidewell-Error"} {
			for _, size := range []int{0, 1, 100_000} {
				resp, body := r.post("/?"+announced, strings.Repeat("x", size))
				require.Len(t, body, size)
				require.Equal(t, http.Header{"Sum": {"1"}}, resp.Trailer, "%q, %d bytes", announced, size)
			}
		}
	})
}

// describeRequest answers with the request's host, announced trailer, body and trailer.
func describeRequest(w http.ResponseWriter, req *http.Request) {
	announced := slices.Sorted(maps.Keys(req.Trailer))
	body, _ := io.ReadAll(req.Body)
	fmt.Fprintf(w, "%s %v %s %v", req.Host, announced, body, req.Trailer)
}

func TestRequestTrailersAreFilteredAsHeadersAre(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(describeRequest)
		for announced, want := range map[string]string{"": "[]", "Trailer: Sum, Tidewell-Schedule\r\n": "[Sum]"} {
			conn := r.send("POST / HTTP/1.1\r\nHost: shop.localhost\r\nConnection: Private\r\nTransfer-Encoding: chunked\r\n%s\r\n2\r\nhi\r\n0\r\n"+
				"Sum: 1\r\nTidewell-Schedule: now\r\nX_Forwarded_For: 192.0.2.7\r\nHost: other\r\nPrivate: 1\r\n\r\n", announced)
			require.Equal(t, "200 shop.localhost "+want+" hi map[Sum:[1]]", readResponse(t, bufio.NewReader(conn)))
		}
	})
}

func TestHTTP2HostFieldAndTrailer(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		conn := start(describeRequest).send(http2.ClientPreface)
		frames := http2.NewFramer(conn, conn)
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		writeFields := func(last bool, fields ...string) {
			block.Reset()
			for field := range slices.Chunk(fields, 2) {
				require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			require.NoError(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: last}))
		}
		require.NoError(t, frames.WriteSettings())
		writeFields(false, ":method", "POST", ":scheme", "http", ":path", "/", ":authority", "shop.localhost",
			"host", "other.localhost", "content-length", "2", "trailer", "sum, x-real-ip")
		require.NoError(t, frames.WriteData(1, false, []byte("hi")))
		writeFields(true, "sum", "1", "x-real-ip", "192.0.2.7")
		for {
			frame, err := frames.ReadFrame()
			require.NoError(t, err)
			if data, ok := frame.(*http2.DataFrame); ok {
				require.Equal(t, "shop.localhost [Sum] hi map[Sum:[1]]", string(data.Data()))
				return
			}
		}
	})
}
