// Package sockopt reads and sets the options of a socket that is being saved.
// Only values that differ from a new socket's are kept, so that a typical
// socket is restored with two or three calls.
package sockopt

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Option holds the arguments of one setsockopt call.
type Option struct {
	_     struct{} `cbor:",toarray"`
	Level int
	Name  int
	Value []byte
}

// Int returns an option whose value is a C int.
func Int(level, name, value int) Option {
	return Option{Level: level, Name: name, Value: binary.NativeEndian.AppendUint32(nil, uint32(value))}
}

// Set applies the option to a socket.
func (o Option) Set(fd int) error {
	if err := unix.SetsockoptString(fd, o.Level, o.Name, string(o.Value)); err != nil {
		return fmt.Errorf("set socket option %d/%d: %w", o.Level, o.Name, err)
	}
	return nil
}

// Is reports whether o is the named option.
func (o Option) Is(level, name int) bool { return o.Level == level && o.Name == name }

// known is an option worth saving. One with a size is a struct that starts out zero.
type known struct{ name, initial, sizeBytes int }

var byLevel = map[int][]known{
	unix.SOL_SOCKET: {
		{name: unix.SO_REUSEADDR}, {name: unix.SO_REUSEPORT}, {name: unix.SO_KEEPALIVE},
		{name: unix.SO_BROADCAST}, {name: unix.SO_OOBINLINE}, {name: unix.SO_PRIORITY},
		{name: unix.SO_PASSCRED}, {name: unix.SO_TIMESTAMP}, {name: unix.SO_TIMESTAMPNS},
		{name: unix.SO_ZEROCOPY}, {name: unix.SO_RCVLOWAT, initial: 1}, {name: unix.SO_PEEK_OFF, initial: -1},
		{name: unix.SO_DONTROUTE}, {name: unix.SO_NO_CHECK}, {name: unix.SO_RXQ_OVFL}, {name: unix.SO_PASSPIDFD},
		{name: unix.SO_LINGER, sizeBytes: 8},
		{name: unix.SO_RCVTIMEO, sizeBytes: 16}, {name: unix.SO_SNDTIMEO, sizeBytes: 16},
	},
	unix.IPPROTO_IP: {
		{name: unix.IP_TOS}, {name: unix.IP_TTL, initial: 64}, {name: unix.IP_PKTINFO},
		{name: unix.IP_RECVERR}, {name: unix.IP_FREEBIND}, {name: unix.IP_BIND_ADDRESS_NO_PORT},
		{name: unix.IP_RECVTOS}, {name: unix.IP_RECVTTL}, {name: unix.IP_RECVOPTS}, {name: unix.IP_RECVORIGDSTADDR},
		{name: unix.IP_MINTTL}, {name: unix.IP_MTU_DISCOVER, initial: unix.IP_PMTUDISC_WANT},
	},
	unix.IPPROTO_IPV6: {
		{name: unix.IPV6_V6ONLY}, {name: unix.IPV6_TCLASS}, {name: unix.IPV6_RECVPKTINFO}, {name: unix.IPV6_RECVERR},
		{name: unix.IPV6_RECVTCLASS}, {name: unix.IPV6_RECVHOPLIMIT}, {name: unix.IPV6_RECVORIGDSTADDR}, {name: unix.IPV6_DONTFRAG},
		{name: unix.IPV6_UNICAST_HOPS, initial: 64}, {name: unix.IPV6_MTU_DISCOVER, initial: unix.IPV6_PMTUDISC_WANT},
	},
	unix.IPPROTO_TCP: {
		{name: unix.TCP_NODELAY}, {name: unix.TCP_CORK}, {name: unix.TCP_DEFER_ACCEPT},
		{name: unix.TCP_KEEPIDLE, initial: 7200}, {name: unix.TCP_KEEPINTVL, initial: 75}, {name: unix.TCP_KEEPCNT, initial: 9},
		{name: unix.TCP_USER_TIMEOUT}, {name: unix.TCP_NOTSENT_LOWAT}, {name: unix.TCP_FASTOPEN},
		{name: unix.TCP_SYNCNT, initial: 6}, {name: unix.TCP_LINGER2, initial: 60}, {name: unix.TCP_INQ},
		{name: unix.TCP_THIN_LINEAR_TIMEOUTS},
	},
	unix.IPPROTO_UDP: {{name: unix.UDP_SEGMENT}, {name: unix.UDP_GRO}},
}

// ofDatagrams are the options that a stream shows too, but does not take.
var ofDatagrams = map[int][]known{
	unix.IPPROTO_IP:   {{name: unix.IP_MULTICAST_TTL, initial: 1}, {name: unix.IP_MULTICAST_LOOP, initial: 1}},
	unix.IPPROTO_IPV6: {{name: unix.IPV6_MULTICAST_HOPS, initial: 1}, {name: unix.IPV6_MULTICAST_LOOP, initial: 1}},
}

// worthSaving returns the options to read from a socket at one level.
func worthSaving(fd, level int) []known {
	if protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol == unix.IPPROTO_UDP {
		return slices.Concat(byLevel[level], ofDatagrams[level])
	} else if level == unix.IPPROTO_TCP && showsOwnSegmentSize(fd) {
		return append(slices.Clip(byLevel[level]), known{name: unix.TCP_MAXSEG, initial: 536})
	}
	return byLevel[level]
}

// showsOwnSegmentSize is false once a connection has made the kernel choose one.
func showsOwnSegmentSize(fd int) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Advmss == 0
}

// Bits of SO_BUF_LOCK: which buffer sizes the program has set itself.
const (
	sendBufferLocked    = 1
	receiveBufferLocked = 2
)

// Read returns the options of a socket that differ from a new one's.
func Read(fd int) ([]Option, error) {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil {
		return nil, fmt.Errorf("read socket family: %w", err)
	}
	levels := []int{unix.SOL_SOCKET}
	if family != unix.AF_UNIX {
		levels = append(levels, unix.IPPROTO_IP, unix.IPPROTO_TCP, unix.IPPROTO_UDP)
	}
	if family == unix.AF_INET6 {
		levels = append(levels, unix.IPPROTO_IPV6)
	}
	var options []Option
	for _, level := range levels {
		for _, k := range worthSaving(fd, level) {
			initial := Int(level, k.name, k.initial).Value
			if k.sizeBytes > 0 {
				initial = make([]byte, k.sizeBytes)
			}
			value := make([]byte, len(initial))
			switch err := Get(fd, level, k.name, value); {
			case errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EOPNOTSUPP): // not for this kind of socket
			case err != nil:
				return nil, fmt.Errorf("read socket option %d/%d: %w", level, k.name, err)
			case !bytes.Equal(value, initial):
				options = append(options, Option{Level: level, Name: k.name, Value: value})
			}
		}
	}
	buffers, err := readBufferSizes(fd)
	return append(options, buffers...), err
}

// readBufferSizes leaves out sizes that the kernel tunes, since setting one stops the tuning.
func readBufferSizes(fd int) ([]Option, error) {
	locks, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	if err != nil {
		return nil, fmt.Errorf("read socket buffer locks: %w", err)
	}
	var options []Option
	for _, b := range [][2]int{{sendBufferLocked, unix.SO_SNDBUF}, {receiveBufferLocked, unix.SO_RCVBUF}} {
		if locks&b[0] == 0 {
			continue
		}
		doubled, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, b[1])
		if err != nil {
			return nil, fmt.Errorf("read socket buffer size: %w", err)
		}
		options = append(options, Int(unix.SOL_SOCKET, b[1], doubled/2))
	}
	return options, nil
}

// BufferSizes returns what undoes a change to the send buffer of a Unix socket that has these options.
func BufferSizes(options []Option) []Option {
	own := slices.DeleteFunc(slices.Clone(options), func(o Option) bool {
		return !o.Is(unix.SOL_SOCKET, unix.SO_SNDBUF) && !o.Is(unix.SOL_SOCKET, unix.SO_RCVBUF)
	})
	return append([]Option{Int(unix.SOL_SOCKET, unix.SO_SNDBUF, usualSendBytes()/2), Int(unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)}, own...)
}

// usualSendBytes is the send buffer of a new Unix socket.
var usualSendBytes = sync.OnceValue(func() int {
	bytes := 212992 // unless the machine says otherwise
	if text, err := os.ReadFile("/proc/sys/net/core/wmem_default"); err == nil {
		_, _ = fmt.Sscan(string(text), &bytes)
	}
	return bytes
})
