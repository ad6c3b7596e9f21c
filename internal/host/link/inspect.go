package link

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/sockopt"
)

// view is what one socket says about itself.
type view struct {
	fd            int
	info          *unix.TCPInfo
	local, remote netip.AddrPort // remote is invalid unless it is connected
	shut          bool
	condition     condition // if its peer turns out not to be saved with it
}

func inspect(fd int) (v view, err error) {
	v.fd = fd
	if v.info, err = tcpInfo(fd); err != nil {
		return v, err
	}
	if v.local, err = localAddress(fd); err != nil {
		return v, err
	}
	if remote, err := unix.Getpeername(fd); err == nil {
		v.remote = sockopt.AddrPort(remote)
	}
	switch v.info.State {
	case unix.BPF_TCP_LISTEN:
		// Such a connection has no descriptor to read its bytes through, and
		// accepting it here could not be undone for a thaw.
		if v.condition = listening; v.info.Unacked > 0 {
			return v, fmt.Errorf("%w: a connection to port %d waits to be accepted", fdstate.ErrBusy, v.local.Port())
		}
	case unix.BPF_TCP_CLOSE_WAIT:
		v.condition = orphaned
	case unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK:
		v.condition, v.shut = orphaned, true
	case unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2:
		v.condition, v.shut = reset, true
	case unix.BPF_TCP_CLOSE:
		v.condition, err = closedCondition(fd)
		v.shut = v.condition == orphaned
	default:
		v.condition = reset
	}
	return v, err
}

// closedCondition tells a new socket from one that has ended, without taking its pending error.
func closedCondition(fd int) (condition, error) {
	poll := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, err := unix.Poll(poll, 0)
	switch {
	case errors.Is(err, unix.EINTR):
		return closedCondition(fd)
	case poll[0].Revents&unix.POLLERR != 0:
		return reset, nil
	case poll[0].Revents&unix.POLLRDHUP != 0:
		return orphaned, nil
	}
	return unused, os.NewSyscallError("poll", err)
}

func tcpInfo(fd int) (*unix.TCPInfo, error) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return info, os.NewSyscallError("read TCP state", err)
}

// debt is the Owing of a connection as it was made, and how much it had carried by then.
type debt struct {
	owing bool
	bytes uint64
}

func carried(info *unix.TCPInfo) uint64 { return info.Bytes_sent + info.Bytes_received }

func cookie(fd int) uint64 {
	c, _ := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE) // every socket has one
	return c
}

func (t *Table) rememberDebt(fd int, owing bool) error {
	info, err := tcpInfo(fd)
	if err == nil {
		t.debts[cookie(fd)] = debt{owing, carried(info)}
	}
	return err
}

// isOwing reports whether the last bytes on a connection came in, not went out.
// The kernel keeps those times in ticks, and a reply often follows within one.
// Then the delayed acknowledgement tells: it reaches the side that spoke last.
func (t *Table) isOwing(own, peer view) bool {
	if d, ok := t.debts[cookie(own.fd)]; ok && d.bytes == carried(own.info) {
		return d.owing
	}
	if own.info.Data_segs_in == 0 || own.info.Last_data_recv != own.info.Last_data_sent {
		return own.info.Data_segs_in > 0 && own.info.Last_data_recv < own.info.Last_data_sent
	}
	return peer.info.Unacked > 0 || peer.info.Last_ack_recv < peer.info.Last_data_recv
}
