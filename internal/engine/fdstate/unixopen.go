package fdstate

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/sockopt"
)

const refillFlags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL

// passingName is for a listener that stands in for one that is gone. It is random, since all
// programs in a network namespace share the abstract names.
func passingName() []byte { return []byte("\x00" + rand.Text()) }

// largestSendBuffer is cut to what the machine allows. Bytes take more room or less by the pieces that they are sent in.
var largestSendBuffer = sockopt.Int(unix.SOL_SOCKET, unix.SO_SNDBUF, maxContentBytes)

// openUnixSockets makes the sockets that have no partner first, so that
// connections can be made through their listeners.
func (p *Plan) openUnixSockets() {
	var all []int
	listeners, named := map[string]int{}, p.state.socketsToBind()
	for i, d := range p.state.Descriptions {
		if d.Kind != kindUnix {
			continue
		}
		all = append(all, i)
		if !p.state.isPair(i) {
			p.slots[i] = p.openLoneUnix(d.Unix, d.PeerPID)
			if d.Unix.Listening && len(d.Unix.Name) > 0 {
				listeners[string(d.Unix.Name)] = i
			}
		}
	}
	for _, i := range all {
		if u := p.state.Descriptions[i].Unix; !p.state.isPair(i) && u.Peer >= 0 {
			p.shared.connectUnix(p.slots[i], p.state.Descriptions[u.Peer].Unix.Name)
		} else if p.slots[i] == 0 {
			p.openUnixPair(i, listeners, named)
		}
	}
	for _, i := range all {
		d := &p.state.Descriptions[i]
		if how := d.Unix.Shutdown & (shutRead | shutWrite); how != 0 {
			p.shared.call("shut down Unix socket", unix.SYS_SHUTDOWN, p.slots[i], int(how)-1)
		}
		p.shared.setNewFlags(p.slots[i], d.Flags)
	}
}

// socketsToBind returns, by name, the sockets that get it by a bind. Accepted ones share their listener's.
func (s *State) socketsToBind() map[string]int {
	named := map[string]int{}
	for i, d := range s.Descriptions {
		if d.Kind != kindUnix || len(d.Unix.Name) == 0 {
			continue
		}
		if _, taken := named[string(d.Unix.Name)]; !s.isPair(i) || !taken && s.isClient(d.Unix) {
			named[string(d.Unix.Name)] = i
		}
	}
	return named
}

// isClient reports whether a socket's peer was accepted by a listener that is still there.
func (s *State) isClient(u *unixSocket) bool {
	return u.Peer >= 0 && len(s.Descriptions[u.Peer].Unix.Name) > 0 && slices.ContainsFunc(s.Descriptions, func(d description) bool {
		return d.Kind == kindUnix && d.Unix.Listening && bytes.Equal(d.Unix.Name, s.Descriptions[u.Peer].Unix.Name)
	})
}

func (p *Plan) openLoneUnix(u *unixSocket, listenerPID int) int {
	s := &p.shared
	fd := p.stage(func(at int) { s.expect(at, "make Unix socket", unix.SYS_SOCKET, unix.AF_UNIX, u.Type, 0) })
	s.setOptions(fd, u.Options)
	if len(u.Name) > 0 || u.Listening { // without a name the kernel picks one
		p.bindUnix(fd, u.Name)
	}
	if u.Listening {
		s.listenUnix(fd, u.Backlog, listenerPID)
	}
	return fd
}

// openUnixPair makes a connected socket and its peer, and refills both.
func (p *Plan) openUnixPair(index int, listeners, named map[string]int) {
	s := &p.shared
	// A peer that is closed is made for long enough to send what it had sent.
	ends := [2]*unixSocket{p.state.Descriptions[index].Unix, {}}
	peer := ends[0].Peer
	peerPIDs := slices.Repeat([]int{p.state.Descriptions[index].PeerPID}, 2)
	if peer >= 0 {
		ends[1], peerPIDs[1] = p.state.Descriptions[peer].Unix, p.state.Descriptions[peer].PeerPID
	}
	fds := p.connectEnds(ends, [2]int(peerPIDs), listeners)
	descriptions := [2]int{index, peer}
	for i, u := range ends {
		if owner, ok := named[string(u.Name)]; ok && owner == descriptions[i] {
			p.bindUnix(fds[i], u.Name)
		}
		s.setOptions(fds[i], u.Options)
	}
	for i, u := range ends {
		if reader := descriptions[1-i]; reader >= 0 {
			s.refill(fds[i], u, ends[1-i].Unread, p.state.Descriptions[reader].Senders)
		}
		if descriptions[i] >= 0 && p.state.Descriptions[descriptions[i]].Reset {
			s.call("leave a byte for the closing peer", unix.SYS_SENDTO, fds[i], []byte{0}, 1, refillFlags, 0, 0)
		}
	}
	for i, description := range descriptions {
		if description >= 0 {
			p.slots[description] = fds[i]
		} else {
			s.close(fds[i])
		}
	}
}

// connectEnds makes two sockets whose peers have those pids. A pair holds one pid for both; only a listener gives two.
func (p *Plan) connectEnds(ends [2]*unixSocket, peerPIDs [2]int, listeners map[string]int) [2]int {
	s := &p.shared
	for server, u := range ends {
		if i, ok := listeners[string(u.Name)]; ok {
			if d := p.state.Descriptions[i]; u.Peer >= 0 && d.PeerPID != peerPIDs[1-server] { // another process has called listen since
				s.listenUnix(p.slots[i], d.Unix.Backlog, peerPIDs[1-server])
				defer s.listenUnix(p.slots[i], d.Unix.Backlog, d.PeerPID)
			}
			return p.connectThrough(p.slots[i], u, server, peerPIDs[server])
		}
	}
	if peerPIDs[0] == peerPIDs[1] || ends[0].Type == unix.SOCK_DGRAM {
		return p.stagePair(func([2]int) {
			s.call("make Unix socket pair", unix.SYS_SOCKETPAIR, unix.AF_UNIX, ends[0].Type, 0, make([]byte, 8))
			s.by(peerPIDs[0])
		})
	}
	server, passing := 0, &unixSocket{Type: ends[0].Type, Name: passingName(), Listening: true}
	if len(ends[0].Name) == 0 {
		server = 1
	}
	listener := p.openLoneUnix(passing, peerPIDs[1-server])
	defer s.close(listener)
	return p.connectThrough(listener, passing, server, peerPIDs[server])
}

// connectThrough returns a new connection's ends, the accepted one at index server. That is to be like u.
func (p *Plan) connectThrough(listener int, u *unixSocket, server, clientPID int) [2]int {
	s := &p.shared
	fds := p.stagePair(func(at [2]int) {
		s.expect(at[0], "make Unix socket", unix.SYS_SOCKET, unix.AF_UNIX, u.Type, 0)
		s.connectUnix(at[0], u.Name)
		s.by(clientPID)
		s.expect(at[1], "accept on Unix socket", unix.SYS_ACCEPT, listener, 0, 0)
	})
	return [2]int{fds[1-server], fds[server]}
}

func (s *script) listenUnix(fd, backlog, pid int) {
	s.call("listen on Unix socket", unix.SYS_LISTEN, fd, backlog)
	s.by(pid)
}

// refill has the socket u send messages through a larger buffer, and then gives it its own size again.
func (s *script) refill(fd int, u *unixSocket, messages [][]byte, senders []int) {
	if len(messages) == 0 {
		return
	}
	s.setOptions(fd, []sockopt.Option{largestSendBuffer})
	for i, message := range messages {
		s.expect(len(message), "refill Unix socket", unix.SYS_SENDTO, fd, message, len(message), refillFlags, 0, 0)
		if i < len(senders) {
			s.by(senders[i])
		}
	}
	s.setOptions(fd, sockopt.BufferSizes(u.Options))
}

func (s *script) connectUnix(fd int, name []byte) {
	address := cUnixAddress(name)
	s.call("connect Unix socket to "+string(name), unix.SYS_CONNECT, fd, address, len(address))
}

func cUnixAddress(name []byte) []byte {
	return append(binary.NativeEndian.AppendUint16(nil, unix.AF_UNIX), name...)
}
