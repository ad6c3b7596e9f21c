package fdstate

import (
	"bytes"
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

// Bits of unixSocket.Shutdown.
const (
	shutRead  = 1
	shutWrite = 2
)

func (c *capturer) saveUnixSockets() error {
	byInode := map[uint64]int{}
	for i, d := range c.state.Descriptions {
		if d.Kind == kindUnix {
			byInode[c.holders[i].info.Number("ino", 10)] = i
		}
	}
	if len(byInode) == 0 {
		return nil
	}
	diag, err := openUnixDiag(c.anyPID())
	if err != nil {
		return err
	}
	defer unix.Close(diag)
	facts := map[int]unixFacts{}
	for inode, i := range byInode {
		if facts[i], err = queryUnix(diag, inode); err != nil {
			return fmt.Errorf("examine Unix socket: %w", err)
		}
		if facts[i].listening && facts[i].unread > 0 {
			return busy("a connection to a Unix socket waits to be accepted")
		}
	}
	onVolumes, err := c.findVolumeSockets(facts)
	if err != nil {
		return err
	}
	err = c.eachOfKind(kindUnix, func(i int, h held, d *description) error {
		if h.info.Number("scm_fds", 10) > 0 {
			return busy("descriptors are in flight on a Unix socket")
		}
		if err := c.describeUnix(d.Unix, facts[i], byInode, onVolumes); err != nil {
			return err
		}
		return h.borrow(func(fd int) (err error) {
			if d.PeerPID, err = c.tree.PeerPID(fd); err != nil {
				return err
			}
			if d.Unix.Options, err = ReadOptions(fd); err != nil || d.Unix.Listening {
				return err
			}
			if d.Reset, err = wasReset(fd, d.Unix, facts[i].unread); err != nil || d.Reset && facts[i].unread == 0 { // a peek would take the error
				return err
			}
			return c.peekUnix(fd, d, facts[i].unread)
		})
	})
	if err != nil {
		return err
	}
	return cmp.Or(c.eachOfKind(kindUnix, c.checkDatagrams), c.eachOfKind(kindUnix, c.checkUnread))
}

// wasReset reports whether a connection has yet to tell that its peer closed with bytes unread.
// Packets lie behind that error, and nothing could put it back if the save were given up.
func wasReset(fd int, u *unixSocket, unread int) (bool, error) {
	events, err := readiness(fd)
	switch {
	case events&unix.POLLPRI != 0:
		return false, busy("urgent data on a Unix socket")
	case events&unix.POLLERR == 0:
		return false, err
	case u.Type == unix.SOCK_DGRAM || u.Peer != peerClosed || u.Type == unix.SOCK_SEQPACKET && unread > 0:
		return false, busy("an unread error on a Unix socket")
	}
	return true, err
}

func (c *capturer) describeUnix(u *unixSocket, facts unixFacts, byInode map[uint64]int, onVolumes map[fileID][]byte) error {
	u.Listening, u.Shutdown, u.Name, u.Peer = facts.listening, facts.shutdown, facts.name, peerNone
	if u.Listening {
		u.Backlog = facts.backlog
	}
	if facts.connected {
		var inTree bool
		u.Peer, inTree = byInode[facts.peerInode]
		if facts.peerInode == 0 && (u.Type == unix.SOCK_DGRAM || u.Shutdown == shutRead|shutWrite) {
			u.Peer = peerClosed
		} else if !inTree {
			return unsupported("a Unix socket that is connected to another program")
		}
	}
	if facts.file == (fileID{}) {
		return nil
	}
	// The name that it was bound under may be relative, or stale. One whose file
	// is gone cannot be reached, and needs no name.
	u.Name = []byte(c.tempPaths[facts.file])
	accepted := facts.connected && u.Type != unix.SOCK_DGRAM
	if name, ok := onVolumes[facts.file]; ok {
		u.Name = name
	} else if !accepted && !c.isTempDevice(facts.file.dev) {
		return unsupported("the Unix socket %s, which is outside /data, /tmp and /dev/shm", bytes.TrimRight(facts.name, "\x00"))
	}
	if len(u.Name) >= len(unix.RawSockaddrUnix{}.Path) {
		return unsupported("the Unix socket %s, whose full path is too long to bind", u.Name)
	}
	return nil
}

// checkDatagrams refuses what only a pair of sockets could be given back.
func (c *capturer) checkDatagrams(index int, _ held, d *description) error {
	u := d.Unix
	if u.Type != unix.SOCK_DGRAM || c.state.isPair(index) {
		return nil
	}
	if len(u.Unread) > 0 {
		return busy("unread datagrams on a Unix socket")
	}
	if u.Peer >= 0 && len(c.state.Descriptions[u.Peer].Unix.Name) == 0 {
		return unsupported("a datagram socket that is connected to a Unix socket without a name")
	}
	return nil
}

// isPair reports whether a Unix socket can be made together with its peer.
func (s *State) isPair(index int) bool {
	u := s.Descriptions[index].Unix
	if u.Peer < 0 {
		return u.Peer == peerClosed && (u.Type != unix.SOCK_DGRAM || len(u.Name) == 0)
	}
	peer := s.Descriptions[u.Peer].Unix
	return peer.Peer == index && u.Peer != index && (u.Type != unix.SOCK_DGRAM || len(u.Name)+len(peer.Name) == 0)
}
