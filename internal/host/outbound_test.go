package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// world stands for all that is outside a node. It is a network namespace of its own, in
// which one echo server answers at every address, and a name server knows every name.
type world struct {
	mu       sync.Mutex
	reached  []string
	received atomic.Int64
}

const publicAddr = "203.0.113.7"

func newWorld(t *testing.T, h *Host) *world {
	box, err := h.sandboxes.Take()
	require.NoError(t, err)
	t.Cleanup(box.Close)
	h.outbound.NameServers = []netip.AddrPort{sandbox.ResolverAddr}
	h.outbound.Dial = func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = box.Do(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
	w := &world{}
	go w.echo(box.Exit)
	go answerEveryName(box.Resolver)
	return w
}

func (w *world) echo(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		w.mu.Lock()
		w.reached = append(w.reached, conn.LocalAddr().String())
		w.mu.Unlock()
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, io.TeeReader(conn, w))
		}()
	}
}

func (w *world) Write(p []byte) (int, error) {
	w.received.Add(int64(len(p)))
	return len(p), nil
}

func (w *world) connections() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.reached
}

func answerEveryName(conn *net.UDPConn) {
	packet := make([]byte, 1500)
	for n, from, err := conn.ReadFrom(packet); err == nil; n, from, err = conn.ReadFrom(packet) {
		var message dnsmessage.Message
		if message.Unpack(packet[:n]) != nil {
			continue
		}
		message.Response, message.RecursionAvailable = true, true
		if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
			message.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(publicAddr).As4()},
			}}
		}
		answer, _ := message.Pack()
		_, _ = conn.WriteTo(answer, from)
	}
}

// exchange has the puppet send text, and returns the echo or the error's code.
func (s *testStack) exchange(host string, port int, text string) string {
	return s.eval(fmt.Sprintf(`new Promise((done) => {
		let echo = "";
		require("net").connect(%d, %q).on("data", (d) => (echo += d)).on("error", (e) => done(e.code)).on("end", () => done(echo)).end(%s);
	})`, port, host, text))
}

func TestOutboundPolicy(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{
		AllowedRanges: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")},
		ClusterPort:   func(to netip.AddrPort) bool { return to.Port() == 7000 },
	})
	w := newWorld(t, s.host)

	require.Equal(t, "hello", s.exchange("api.example.test", 443, `"hello"`))
	require.Len(t, s.exchange("10.1.2.3", 80, `"x".repeat(3e6)`), 3e6)
	for _, closed := range []string{"10.2.0.1:80", "192.168.1.1:80", "172.16.0.9:80", "10.1.2.3:7000"} {
		to := netip.MustParseAddrPort(closed)
		require.Contains(t, []string{"ECONNRESET", "EPIPE"}, s.exchange(to.Addr().String(), int(to.Port()), `"hello"`), closed)
	}
	require.Equal(t, []string{publicAddr + ":443", "10.1.2.3:80"}, w.connections())
	eventually(t, "the log explains the refusal", func() bool { return strings.Contains(s.logText(), "--allow-range") })

	onNode, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer onNode.Close()
	require.Equal(t, "ECONNREFUSED", s.exchange("127.0.0.1", onNode.Addr().(*net.TCPAddr).Port, `"hello"`))
}

func TestOutboundBytesWaitForTheGate(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	w := newWorld(t, s.host)
	var fenced atomic.Bool
	s.spec.Gate = func(context.Context) error {
		if fenced.Load() {
			return errors.New("fenced")
		}
		return nil
	}
	s.restart()
	const send = `new Promise((done) => kept.socket.once("data", done).once("error", (e) => done(e.code)).write("ping"))`
	s.eval(`kept.socket = require("net").connect(80, "` + publicAddr + `"); 0`)
	require.Equal(t, "ping", s.eval(send))

	fenced.Store(true)
	require.Equal(t, "ECONNRESET", s.eval(send))
	require.NotEqual(t, "ping", s.exchange(publicAddr, 81, `"ping"`))
	require.EqualValues(t, len("ping"), w.received.Load())
	require.Len(t, w.connections(), 1)
}

func TestOutboundConnectionsAreResetByASleep(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	w := newWorld(t, s.host)
	s.eval(`kept.socket = require("net").connect(80, "` + publicAddr + `");
		kept.fate = new Promise((done) => kept.socket.on("error", (e) => done(e.code)));
		kept.stream = setInterval(() => kept.socket.write("."), 50);
		new Promise((done) => kept.socket.on("data", done))`)
	require.Contains(t, s.Busy(s.context()), publicAddr)
	s.eval("clearInterval(kept.stream)")
	eventually(t, "the idle connection counts no more", func() bool { return s.Busy(s.context()) == "" })

	s.sleep()
	require.Equal(t, "ECONNRESET", s.eval("kept.fate"))
	require.Equal(t, FromImage, s.Parts()[app.Web].Origin)
	require.Equal(t, "again", s.exchange("api.example.test", 443, `"again"`))
	require.Equal(t, []string{publicAddr + ":80", publicAddr + ":443"}, w.connections())
}
