package fdstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// Attributes of a reply from the kernel's unix_diag, and the bits that ask for them.
const (
	diagName     = 0
	diagFile     = 1
	diagPeer     = 2
	diagQueue    = 4
	diagShutdown = 6
	diagShow     = 1<<diagName | 1<<diagFile | 1<<diagPeer | 1<<diagQueue

	diagHeaderBytes = 16
)

// unixFacts is what only the kernel's diagnostics know about a Unix socket.
type unixFacts struct {
	listening bool
	name      []byte
	file      fileID // of the name, unless it is abstract
	connected bool
	peerInode uint64 // 0 if the peer is closed or not accepted yet
	unread    int    // bytes, or connections on a listener
	backlog   int
	shutdown  uint8
}

type diagRequest struct {
	Header              unix.NlMsghdr
	Family, Protocol    uint8
	_                   uint16
	States, Inode, Show uint32
	Cookie              [2]uint32
}

// openUnixDiag returns a socket that answers for pid's network namespace.
func openUnixDiag(pid int) (fd int, err error) {
	err = inNamespace(pid, "net", func() (err error) {
		fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
		return err
	})
	if err != nil {
		return -1, fmt.Errorf("open socket diagnostics: %w", err)
	}
	return fd, nil
}

func queryUnix(diag int, inode uint64) (unixFacts, error) {
	request := diagRequest{Family: unix.AF_UNIX, Inode: uint32(inode), Show: diagShow, Cookie: [2]uint32{^uint32(0), ^uint32(0)}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if _, err := unix.Write(diag, cStruct(request)); err != nil {
		return unixFacts{}, err
	}
	reply := make([]byte, 1024)
	n, err := unix.Read(diag, reply)
	if err != nil {
		return unixFacts{}, err
	}
	messages, err := syscall.ParseNetlinkMessage(reply[:n])
	if err != nil {
		return unixFacts{}, err
	}
	if len(messages) != 1 || messages[0].Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return unixFacts{}, errors.New("the kernel gave no answer: it needs CONFIG_UNIX_DIAG")
	}
	return parseUnixFacts(messages[0].Data)
}

func parseUnixFacts(data []byte) (unixFacts, error) {
	facts := unixFacts{listening: data[2] == unix.BPF_TCP_LISTEN}
	attributes, err := nl.ParseRouteAttr(data[diagHeaderBytes:])
	for _, a := range attributes {
		word := func(i int) uint64 { return uint64(binary.NativeEndian.Uint32(a.Value[4*i:])) }
		switch a.Attr.Type {
		case diagName:
			facts.name = a.Value
		case diagFile:
			facts.file = fileID{proc.UserDevice(word(1)), word(0)}
		case diagPeer:
			facts.connected, facts.peerInode = true, word(0)
		case diagQueue:
			facts.unread, facts.backlog = int(word(0)), int(word(1))
		case diagShutdown:
			facts.shutdown = a.Value[0]
		}
	}
	return facts, err
}
