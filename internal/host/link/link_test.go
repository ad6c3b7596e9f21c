package link

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/sockopt"
)

func TestByteOnPooledConnectionWakes(t *testing.T) {
	s, client, tokens := pooled(t)
	s.expectNoWake()
	s.send(client, "again")
	s.expectWake(app.DB)
	server := s.resume(app.DB, tokens)[1]
	s.expect(server, "again")
	s.send(server, "more")
	s.expect(client, "more")
	require.NoError(t, unix.Close(server))
	s.expectEnd(client, nil) // so the table kept no copy
}

func TestNewConnectionWakes(t *testing.T) {
	s, _, tokens := pooled(t)
	s.send(s.dial(dbAddress), "hello")
	s.expectWake(app.DB)
	s.expect(s.accept(s.resume(app.DB, tokens)[0]), "hello")
}

func TestConnectedPartsWakeTogether(t *testing.T) {
	s, client, tokens := pooled(t)
	db, cache := s.resume(app.DB, tokens), s.listen(netip.MustParseAddrPort("127.0.0.1:6379"))
	s, tokens = s.cycle(running{app.Web: {client}, app.DB: db, app.Cache: {cache}})
	s.resume(app.DB, tokens)
	s.expectWake(app.Web)
	s.resume(app.Web, tokens)
	s.expectNoWake()
}

func TestAServerThatHasYetToEndASessionWakesWithTheApp(t *testing.T) {
	for _, hangUp := range []func(int){abort, func(fd int) { unix.Close(fd) }} {
		s, client, tokens := pooled(t)
		db := s.resume(app.DB, tokens)
		hangUp(client)
		s.await(db[1], unix.POLLRDHUP)
		s, tokens = s.cycle(running{app.DB: db})
		s.expectNoWake()
		s.resume(app.Web, tokens)
		s.expectWake(app.DB)
	}
}

func TestPartSleepsThroughManySeals(t *testing.T) {
	s, client, first := pooled(t)
	for range 10 {
		var tokens images
		s, tokens = s.cycle(running{app.Web: {client}})
		client = s.resume(app.Web, tokens)[0]
	}
	s.send(client, "at last")
	s.expect(s.resume(app.DB, first)[1], "at last")
}

func TestAListenersPortMayLieAmongThoseOfItsClients(t *testing.T) {
	s, at := wake(t, nil), netip.MustParseAddrPort("127.0.0.1:50051")
	fds := []int{s.listen(at)}
	for _, port := range []uint16{60000, 40000, 60001} {
		from := netip.AddrPortFrom(at.Addr(), port)
		client := s.socket(from)
		require.NoError(t, connect(client, netip.AddrPortFrom(at.Addr(), 0), at))
		fds = append(fds, client, s.accept(fds[0]))
	}
	s, tokens := s.cycle(running{app.Web: fds})
	fds = s.resume(app.Web, tokens)
	for i := 1; i < len(fds); i += 2 {
		s.send(fds[i], fmt.Sprint(i))
		s.expect(fds[i+1], fmt.Sprint(i))
	}
}

func TestBytesOfASenderThatHasClosedPutOffTheSave(t *testing.T) {
	for _, address := range [][2]string{{"127.0.0.1:80", "127.0.0.1:80"}, {"[::]:80", "127.0.0.1:80"}, {"[::]:80", "[::1]:80"}} {
		s := wake(t, nil)
		listener := s.listen(netip.MustParseAddrPort(address[0]))
		sender, reader := s.dial(netip.MustParseAddrPort(address[1])), s.accept(listener)
		sent := fill(t, sender)
		require.NoError(t, unix.Close(sender))
		require.Eventually(t, func() bool { // a child that another test forks has a copy for a moment
			_, _, err := s.trySave(running{app.Web: {reader}})
			return errors.Is(err, fdstate.ErrBusy)
		}, patience, time.Millisecond, address)
		s.expect(reader, sent[:len(sent)-100])
		s.await(reader, unix.POLLRDHUP)
		s, tokens := s.cycle(running{app.Web: {reader}})
		s.expect(s.resume(app.Web, tokens)[0], sent[len(sent)-100:])
	}
}

func TestBytesThatCameBeforeAResetAreKept(t *testing.T) {
	s := wake(t, nil)
	listener, sent := s.listen(dbAddress), strings.Repeat("x", maxBytesBeforeReset)
	sender, reader := s.dial(dbAddress), s.accept(listener)
	s.send(sender, sent)
	s.await(reader, unix.POLLIN)
	abort(sender)
	for range 2 {
		s.await(reader, unix.POLLERR)
		var tokens images
		s, tokens = s.cycle(running{app.Web: {reader}})
		reader = s.resume(app.Web, tokens)[0]
	}
	s.expect(reader, sent)
	s.expectEnd(reader, unix.ECONNRESET)
}

func TestAConnectionWhosePeerHasClosedKeepsItsAddresses(t *testing.T) {
	s := wake(t, nil)
	listener := s.listen(dbAddress)
	client, goneServer := s.dial(dbAddress), s.accept(listener)
	goneClient, server := s.dial(dbAddress), s.accept(listener)
	addresses := func(fd int) [2]netip.AddrPort {
		s.await(fd, unix.POLLRDHUP)
		v, err := inspect(fd)
		require.NoError(t, err)
		return [2]netip.AddrPort{v.local, v.remote}
	}
	for _, gone := range []int{goneServer, goneClient} {
		s.send(gone, "bye")
		require.NoError(t, unix.Close(gone))
	}
	fds, want := []int{client, server, listener}, [][2]netip.AddrPort{addresses(client), addresses(server)}
	for range 2 {
		var tokens images
		s, tokens = s.cycle(running{app.Web: fds})
		fds = s.resume(app.Web, tokens)
		require.Equal(t, want, [][2]netip.AddrPort{addresses(fds[0]), addresses(fds[1])})
	}
	for _, fd := range fds[:2] {
		s.expect(fd, "bye")
		s.expectEnd(fd, nil)
	}
	s.send(s.dial(dbAddress), "new")
	s.expect(s.accept(fds[2]), "new")
}

func TestAResetEndsAConnectionAsItWouldHave(t *testing.T) {
	for _, sent := range []string{"", "bye", strings.Repeat("x", maxBytesBeforeReset)} {
		for _, want := range []error{nil, unix.ECONNRESET} {
			s := wake(t, nil)
			listener := s.listen(dbAddress)
			sender, reader := s.dial(dbAddress), s.accept(listener)
			if sent != "" {
				s.send(sender, sent)
				s.await(reader, unix.POLLIN)
			}
			if want == nil {
				require.NoError(t, unix.Shutdown(sender, unix.SHUT_WR))
				s.await(reader, unix.POLLRDHUP)
			}
			abort(sender)
			for range 2 {
				s.await(reader, unix.POLLERR)
				var tokens images
				s, tokens = s.cycle(running{app.Web: {reader}})
				reader = s.resume(app.Web, tokens)[0]
			}
			s.await(reader, unix.POLLERR)
			s.expect(reader, sent)
			s.expectEnd(reader, want)
		}
	}
}

func TestAConnectionThatItsListenerDefersPutsOffTheSave(t *testing.T) {
	s := wake(t, nil)
	listener := s.listen(dbAddress, sockopt.Int(unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 600))
	_, _, err := s.trySave(running{app.Web: {listener, s.dial(dbAddress)}})
	require.ErrorIs(t, err, fdstate.ErrBusy)
}

func TestOptionsOfASocketThatIsYetToConnectSurvive(t *testing.T) {
	s := wake(t, nil)
	options := []sockopt.Option{sockopt.Int(unix.IPPROTO_TCP, unix.TCP_SYNCNT, 2), sockopt.Int(unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1000)}
	anyPort := netip.AddrPortFrom(dbAddress.Addr(), 0)
	refused := s.socket(anyPort)
	require.ErrorIs(t, connect(refused, anyPort, dbAddress), unix.ECONNREFUSED)
	s, tokens := s.cycle(running{app.Web: {s.socket(anyPort, options...), refused}})
	got, err := sockopt.Read(s.resume(app.Web, tokens)[0])
	require.NoError(t, err)
	require.Subset(t, got, options)
}

// fill writes until both of a connection's buffers are full.
func fill(t *testing.T, fd int) string {
	require.NoError(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 200<<10))
	data := make([]byte, 4<<20)
	_, _ = rand.Read(data)
	done := 0
	for {
		n, err := unix.SendmsgN(fd, data[done:], nil, nil, unix.MSG_DONTWAIT)
		if err == unix.EAGAIN {
			return string(data[:done])
		}
		require.NoError(t, err)
		done += n
	}
}

// settle retries a save that finds bytes on the move.
func (s *stack) settle(parts running) {
	require.Eventually(s, func() bool { _, _, err := s.trySave(parts); return err == nil }, patience, time.Millisecond)
}

func TestFullBuffersSurviveSleepsAndThaws(t *testing.T) {
	for _, cycles := range []int{0, 1, 4} {
		t.Run(fmt.Sprint(cycles, " cycles"), func(t *testing.T) {
			s, client, tokens := pooled(t)
			server := s.resume(app.DB, tokens)[1]
			up, down := fill(t, client), fill(t, server)
			s.expect(server, up[:1001])
			require.NoError(t, unix.Shutdown(client, unix.SHUT_WR))
			s.settle(running{app.Web: {client}, app.DB: {server}})
			for range cycles {
				s, tokens = s.cycle(running{app.Web: {client}, app.DB: {server}})
				client, server = s.resume(app.Web, tokens)[0], s.resume(app.DB, tokens)[0]
				s.settle(running{app.Web: {client}, app.DB: {server}})
			}
			s.expect(server, up[1001:])
			s.expectEnd(server, nil)
			s.expect(client, down)
			s.send(server, "still open")
			s.expect(client, "still open")
		})
	}
}

func TestAddressesAndOptionsSurvive(t *testing.T) {
	identify := func(fds []int) (all []string) {
		for _, fd := range fds {
			v, err := inspect(fd)
			require.NoError(t, err)
			options, err := sockopt.Read(fd)
			require.NoError(t, err)
			if v.remote.IsValid() {
				options = slices.DeleteFunc(options, isForSetup) // they mean nothing by then
			}
			all = append(all, fmt.Sprint(v.local, v.remote, options, v.info.State))
		}
		return all
	}
	s := wake(t, nil)
	var fds []int
	for _, c := range []struct {
		listen, dial string
		option       sockopt.Option
	}{
		{"[::]:80", "127.0.0.1:80", sockopt.Int(unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)},
		{"[::]:81", "[::1]:81", sockopt.Int(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 1)},
		{"0.0.0.0:81", "127.0.0.2:81", sockopt.Int(unix.SOL_SOCKET, unix.SO_RCVBUF, 50000)},
		{"127.0.0.1:65000", "[::ffff:127.0.0.1]:65000", sockopt.Int(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 3)},
	} {
		listener := s.listen(netip.MustParseAddrPort(c.listen), c.option)
		for range 2 {
			fds = append(fds, s.dial(netip.MustParseAddrPort(c.dial)), s.accept(listener))
		}
		fds = append(fds, listener)
	}
	shared := sockopt.Int(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	fds = append(fds, s.listen(dbAddress, shared), s.listen(dbAddress, shared),
		s.socket(netip.MustParseAddrPort("127.0.0.1:7000")), s.socket(netip.MustParseAddrPort("0.0.0.0:0")))
	before := identify(fds)
	for range 2 {
		var tokens images
		s, tokens = s.cycle(running{app.Web: fds})
		fds = s.resume(app.Web, tokens)
		require.Equal(t, before, identify(fds))
	}
	info, err := tcpInfo(fds[4])
	require.NoError(t, err)
	require.EqualValues(t, 77, info.Sacked, "backlog")
}

func TestConnectionToTheNodeIsReset(t *testing.T) {
	s := wake(t, nil)
	node := s.listen(dbAddress)
	outbound, finished := s.dial(dbAddress), s.dial(dbAddress)
	s.send(s.accept(node), "half an ans")
	last := s.accept(node)
	s.send(last, "a whole answer")
	require.NoError(t, unix.Close(last))
	s.await(finished, unix.POLLRDHUP)
	s, tokens := s.cycle(running{app.Web: {outbound, finished}})
	s.expectNoWake()
	fds := s.resume(app.Web, tokens)
	s.expectEnd(fds[0], unix.ECONNRESET)
	s.expect(fds[1], "a whole answer")
	s.expectEnd(fds[1], nil)
}

func TestWaitingConnectionPutsOffTheSave(t *testing.T) {
	s, _, tokens := pooled(t)
	client := s.dial(dbAddress)
	s.send(client, "early")
	_, _, err := s.trySave(running{app.Web: {client}})
	require.ErrorIs(t, err, fdstate.ErrBusy, "while the database sleeps")
	listener := s.resume(app.DB, tokens)[0]
	_, _, err = s.trySave(running{app.Web: {client}, app.DB: {listener}})
	require.ErrorIs(t, err, fdstate.ErrBusy, "while it is frozen")
	s, tokens = s.cycle(running{app.Web: {client}, app.DB: {s.accept(listener)}})
	s.expectWake(app.DB)
	s.expect(s.resume(app.DB, tokens)[0], "early")
}

func TestColdStartResetsPooledAndForwardsWaiting(t *testing.T) {
	s, old, _ := pooled(t)
	client := s.dial(dbAddress)
	s.send(client, "startup")
	s.expectWake(app.DB)
	s.Reset(app.DB)
	s.expectEnd(old, unix.ECONNRESET)
	listener := s.listen(dbAddress)
	s.Forward(app.DB)
	server := s.accept(listener)
	s.expect(server, "startup")
	s.send(server, "ready")

	s, tokens := s.cycle(running{app.Web: {client}, app.DB: {listener, server}})
	client, server = s.resume(app.Web, tokens)[0], s.resume(app.DB, tokens)[1]
	s.expect(client, "ready")
	s.send(client, "direct")
	s.expect(server, "direct")
	require.Empty(t, s.relays)
}

func TestFailedBootResetsWaiting(t *testing.T) {
	s, _, _ := pooled(t)
	client := s.dial(dbAddress)
	s.expectWake(app.DB)
	s.Reset(app.DB)
	s.Refuse(app.DB)
	s.expectEnd(client, unix.ECONNRESET)
}

func TestTooManySocketsAreRefusedByName(t *testing.T) {
	s, client, _ := pooled(t)
	_, _, err := s.trySave(running{app.Web: slices.Repeat([]int{client}, maxSockets+1)})
	require.ErrorIs(t, err, errTooMany)
}

// A child of the node has a copy of every descriptor between its fork and its exec.
func TestOpenWhileTheNodeForks(t *testing.T) {
	s, client, _ := pooled(t)
	saved, _, err := s.trySave(running{app.Web: {client}})
	require.NoError(t, err)
	var forkers sync.WaitGroup
	t.Cleanup(forkers.Wait)
	for range 4 {
		forkers.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("/bin/true").Run()
			}
		})
	}
	for range 100 {
		wake(t, saved).Close()
	}
}

func FuzzDecode(f *testing.F) {
	seed, err := encode([]end{
		{Part: app.Web, Token: "0", Condition: paired, Local: dbAddress, Peer: 1, Unread: []byte("x")},
		{Part: app.DB, Token: "1", Condition: paired, Local: dbAddress, Options: []sockopt.Option{reuseAddress}},
	})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, saved []byte) {
		ends, _ := decode(saved)
		for i, e := range ends {
			if e.Condition == paired {
				require.Equal(t, i, ends[e.Peer].Peer)
			}
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	for _, connections := range []int{0, 10, 100} {
		b.Run(fmt.Sprint(connections, " connections"), func(b *testing.B) {
			s := wake(b, nil)
			listener := s.listen(dbAddress)
			parts := running{app.DB: {listener}, app.Web: {s.listen(netip.MustParseAddrPort("[::]:80"))}}
			for range connections {
				parts[app.Web] = append(parts[app.Web], s.dial(dbAddress))
				parts[app.DB] = append(parts[app.DB], s.accept(listener))
			}
			saved, _, err := s.trySave(parts)
			require.NoError(b, err)
			for b.Loop() {
				b.StopTimer()
				s := newNamespace(b)
				b.StartTimer()
				s.open(saved)
				b.StopTimer()
				s.Close()
				b.StartTimer()
			}
			b.ReportMetric(float64(len(saved)), "saved-bytes")
		})
	}
}
