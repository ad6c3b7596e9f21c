package link

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/sockopt"
)

const (
	tenant   = 1 << 30
	patience = 10 * time.Second
)

var dbAddress = netip.MustParseAddrPort("127.0.0.1:5432")

// stack stands in for one wake of a stack: a network namespace and its table.
// The test plays the parts, with sockets of its own.
type stack struct {
	testing.TB
	*Table
	jobs  chan func()
	wakes chan app.Part
}

func wake(t testing.TB, saved []byte) *stack {
	s := newNamespace(t)
	s.open(saved)
	return s
}

func newNamespace(t testing.TB) *stack {
	s := &stack{TB: t, jobs: make(chan func()), wakes: make(chan app.Part, 100)}
	go func() {
		runtime.LockOSThread()
		for job := range s.jobs {
			job()
		}
	}()
	t.Cleanup(func() { close(s.jobs) })
	require.NoError(t, s.inNet(func() error { return unix.Unshare(unix.CLONE_NEWNET) }))
	require.NoError(t, s.inNet(func() error { return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}) }))
	return s
}

func (s *stack) open(saved []byte) {
	var err error
	s.Table, err = Open(saved, Options{
		InNet: s.inNet, UID: tenant, OnWake: func(p app.Part) { s.wakes <- p },
	})
	require.NoError(s, err)
	s.Cleanup(s.Close)
}

func (s *stack) inNet(fn func() error) error {
	done := make(chan error)
	s.jobs <- func() { done <- fn() }
	return <-done
}

func (s *stack) own(fd int, err error) int {
	s.Helper()
	require.NoError(s, err)
	limit := unix.NsecToTimeval(int64(patience))
	require.NoError(s, unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &limit))
	return fd
}

func (s *stack) socket(local netip.AddrPort, options ...sockopt.Option) int {
	var fd int
	err := s.inNet(func() (err error) { fd, err = newSocket(local, options...); return err })
	return s.own(fd, err)
}

func (s *stack) listen(address netip.AddrPort, options ...sockopt.Option) int {
	fd := s.socket(address, append(options, reuseAddress)...)
	require.NoError(s, unix.Listen(fd, 77))
	return fd
}

func (s *stack) dial(address netip.AddrPort) int {
	local := netip.AddrPortFrom(address.Addr(), 0)
	fd := s.socket(local)
	require.NoError(s, connect(fd, local, address))
	return fd
}

func (s *stack) accept(listener int) int {
	s.await(listener, unix.POLLIN)
	fd, _, err := unix.Accept(listener)
	return s.own(fd, err)
}

// await waits until a socket has one of events.
func (s *stack) await(fd int, events int16) {
	s.Helper()
	require.Eventually(s, func() bool {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
		return n == 1
	}, patience, time.Millisecond)
}

// running lists each running part's sockets.
type running map[app.Part][]int

// images lists each sleeping part's tokens, in the same order.
type images map[app.Part][]string

func (s *stack) trySave(parts running) ([]byte, images, error) {
	save, tokens := s.NewSave(), images{}
	defer save.Close()
	for part, fds := range parts {
		for _, fd := range fds {
			token, err := save.Claimer(part).Claim(fd)
			if err != nil {
				return nil, nil, err
			}
			tokens[part] = append(tokens[part], token)
		}
	}
	saved, err := save.Finish()
	return saved, tokens, err
}

// cycle saves the stack, ends it, and wakes it in a new namespace.
func (s *stack) cycle(parts running) (*stack, images) {
	s.Helper()
	saved, tokens, err := s.trySave(parts)
	require.NoError(s, err)
	s.Close()
	for _, fds := range parts {
		for _, fd := range fds {
			unix.Close(fd)
		}
	}
	return wake(s.TB, saved), tokens
}

func (s *stack) resume(part app.Part, tokens images) (fds []int) {
	for _, token := range tokens[part] {
		fd, err := s.Supplier(part).Supply(token)
		require.NoError(s, err)
		fds = append(fds, s.own(unix.Dup(fd)))
	}
	s.Release(part)
	return fds
}

func (s *stack) send(fd int, text string) {
	s.Helper()
	n, err := unix.SendmsgN(fd, []byte(text), nil, nil, unix.MSG_NOSIGNAL)
	require.NoError(s, err)
	require.Equal(s, len(text), n)
}

func read(fd int, buffer []byte) (int, error) {
	for {
		if n, err := unix.Read(fd, buffer); err != unix.EINTR {
			return n, err
		}
	}
}

func (s *stack) expect(fd int, text string) {
	s.Helper()
	got := make([]byte, len(text))
	for done := 0; done < len(got); {
		n, err := read(fd, got[done:])
		require.NoError(s, err)
		require.NotZero(s, n, "end of file after %d of %d bytes", done, len(got))
		done += n
	}
	require.True(s, text == string(got), "got %.40q, want %.40q", got, text)
}

// expectEnd wants end of file if want is nil, and otherwise that error.
func (s *stack) expectEnd(fd int, want error) {
	s.Helper()
	n, err := read(fd, make([]byte, 1))
	require.Equal(s, want, err)
	require.LessOrEqual(s, n, 0)
}

func (s *stack) expectWake(part app.Part) {
	s.Helper()
	select {
	case got := <-s.wakes:
		require.Equal(s, part, got)
	case <-time.After(patience):
		s.Fatalf("%s was not woken", part)
	}
}

// expectNoWake sends a wake of its own through the watcher, behind any other.
func (s *stack) expectNoWake() {
	s.Helper()
	const marker app.Part = "marker"
	address := netip.MustParseAddrPort("127.0.0.1:9")
	listener := s.listen(address)
	require.NoError(s, s.holdAll([]end{{Part: marker, Condition: listening}}, []int{listener}))
	defer unix.Close(s.dial(address))
	s.expectWake(marker)
	s.Reset(marker)
	s.Refuse(marker)
	require.Empty(s, s.wakes)
}

// pooled returns a stack whose app has resumed with one idle connection to its database, which is yet to resume.
func pooled(t testing.TB) (s *stack, client int, tokens images) {
	s = wake(t, nil)
	listener := s.listen(dbAddress)
	client = s.dial(dbAddress)
	server := s.accept(listener)
	s.send(client, "query")
	s.expect(server, "query")
	s.send(server, "rows")
	s.expect(client, "rows")
	s, tokens = s.cycle(running{app.Web: {client}, app.DB: {listener, server}})
	s.expectNoWake()
	client = s.resume(app.Web, tokens)[0]
	s.expectWake(app.DB)
	return s, client, tokens
}
