package link

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/fdstate"
)

// maxSockets bounds how many of the node's descriptors one stack's running parts can take.
const maxSockets = 1024

var (
	errTooMany = &fdstate.Unsupported{What: fmt.Sprintf("more than %d TCP sockets", maxSockets)}
	// ErrTooLarge may pass once the parts have read some more.
	ErrTooLarge = &fdstate.Unsupported{What: fmt.Sprintf("more than %d MiB of unread bytes on TCP connections", maxSavedBytes>>20)}
)

// Save gathers the sockets for one seal: those of the frozen parts, as they are
// captured, and those that the table holds for the rest. It changes none of
// them, so the parts can thaw at any point.
type Save struct {
	table       *Table
	serverPorts []int

	mu      sync.Mutex // taken after table.mu
	claimed []socket
}

// NewSave starts a Save, which must be closed. It is busy while a connection to one of serverPorts has not reached its server.
func (t *Table) NewSave(serverPorts ...int) *Save { return &Save{table: t, serverPorts: serverPorts} }

// Claimer takes the TCP sockets of one frozen part.
func (s *Save) Claimer(part app.Part) fdstate.Claimer { return claimer{s, part} }

type claimer struct {
	save *Save
	part app.Part
}

func (c claimer) Claim(fd int) (string, error) {
	if protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); err != nil || protocol != unix.IPPROTO_TCP {
		return "", nil
	}
	// Finish would find a waiting connection too, but only after the images are written.
	if _, err := inspect(fd); err != nil {
		return "", err
	}
	c.save.mu.Lock()
	defer c.save.mu.Unlock()
	if len(c.save.claimed) == maxSockets {
		return "", errTooMany
	}
	own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("keep socket: %w", err)
	}
	token := strconv.Itoa(len(c.save.claimed))
	c.save.claimed = append(c.save.claimed, socket{fd: own, part: c.part, token: token})
	return token, nil
}

// Close drops the Save's copies of the sockets, which would keep a thawed part from closing them.
func (s *Save) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.claimed {
		unix.Close(h.fd)
	}
	s.claimed = nil
}

// Finish returns the table for the seal. Every running part must be frozen. The
// error is fdstate.ErrBusy if a connection is still being made.
func (s *Save) Finish() ([]byte, error) {
	t := s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for part, fds := range t.waiting {
		if len(fds) > 0 {
			return nil, fmt.Errorf("%w: a connection waits for %s to start", fdstate.ErrBusy, part)
		}
	}
	sockets := slices.Clone(s.claimed)
	for _, h := range t.held {
		sockets = append(sockets, *h)
	}
	ends, err := t.describe(sockets, s.serverPorts)
	if err != nil {
		return nil, fmt.Errorf("save links: %w", err)
	}
	return encode(ends)
}

// route identifies one end of a connection, whatever its socket's family.
type route struct{ local, remote netip.AddrPort }

func routeOf(local, remote netip.AddrPort) route {
	plain := func(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
	return route{plain(local), plain(remote)}
}

func (r route) reversed() route { return route{r.remote, r.local} }

func (t *Table) describe(sockets []socket, serverPorts []int) ([]end, error) {
	ends, views := make([]end, len(sockets)), make([]view, len(sockets))
	byRoute := map[route]int{}
	for i, s := range sockets {
		v, err := inspect(s.fd)
		if err != nil {
			return nil, err
		}
		views[i], ends[i] = v, end{Part: s.part, Token: s.token, Condition: v.condition, Local: v.local, Shut: v.shut}
		if ends[i].Options, err = fdstate.ReadOptions(s.fd); err != nil {
			return nil, err
		}
		if v.condition == listening {
			ends[i].Backlog = int(v.info.Sacked)
		} else if v.remote.IsValid() {
			byRoute[routeOf(v.local, v.remote)] = i
		}
	}
	relayed, err := t.relayedPairs(views, byRoute)
	if err != nil {
		return nil, err
	}
	total := 0
	for i, v := range views {
		e, own := &ends[i], routeOf(v.local, v.remote)
		if peer, ok := byRoute[own.reversed()]; ok && peer != i {
			e.Condition, e.Peer = paired, peer
			e.Unread, err = inFlight(sockets[peer].fd, v.fd)
		} else if outer, ok := relayed[i]; ok {
			e.Condition, e.Peer, e.Unread = paired, outer.peer, outer.unread
		} else if port := int(own.remote.Port()); v.condition == reset && own.remote.Addr().IsLoopback() && slices.Contains(serverPorts, port) {
			err = fmt.Errorf("%w: a connection to port %d waits for its server", fdstate.ErrBusy, port)
		} else {
			e.Remote, e.Finished = v.remote, v.condition == reset && v.info.State == unix.BPF_TCP_CLOSE && hasEndOfFile(v.fd)
			e.Unread, err = t.unpairedBytes(v)
		}
		if err != nil {
			return nil, err
		}
		e.Shut, e.Owing = e.Shut && e.Condition != reset, e.Condition == paired
		if total += len(e.Unread); total > maxSavedBytes {
			return nil, ErrTooLarge
		}
	}
	return ends, nil
}
