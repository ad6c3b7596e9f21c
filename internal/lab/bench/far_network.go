package bench

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Nodes listen at nearHost and are dialled at farHost, which is routed into a TUN device. That hands each packet back late, with
// the two addresses swapped, which changes no checksum. So TCP's own handshake is delayed too, and the kernel needs no netem.
const nearHost, farHost = "10.213.0.1", "10.213.0.2"

const mtu = 60000

// distance is the network between the nodes. It needs a network namespace of its own.
type distance struct {
	device    *os.File
	roundTrip atomic.Int64 // a time.Duration
	closed    atomic.Bool
}

type packet struct {
	bytes []byte
	due   time.Time
}

func newDistance() (*distance, error) {
	tun := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "far"}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	loopback, err := netlink.LinkByName("lo")
	if err == nil {
		err = errors.Join(netlink.LinkSetUp(loopback), netlink.LinkAdd(tun))
	}
	if err == nil {
		addr := &netlink.Addr{IPNet: &net.IPNet{IP: net.ParseIP(nearHost), Mask: net.CIDRMask(24, 32)}}
		err = errors.Join(netlink.LinkSetMTU(tun, mtu), netlink.LinkSetTxQLen(tun, 10000), netlink.AddrAdd(tun, addr), netlink.LinkSetUp(tun))
	}
	if err != nil {
		return nil, fmt.Errorf("make the network between the nodes: %w", err)
	}
	d := &distance{device: tun.Fds[0]}
	raw, err := d.device.SyscallConn()
	if err == nil {
		go func() { _ = raw.Control(func(fd uintptr) { d.carry(int(fd)) }) }()
	}
	return d, err
}

// carry is one real-time thread, as a busy machine or Go's own timers would add delays of their own.
func (d *distance) carry(fd int) {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0) // it also works without
	var onTheirWay []packet
	for buffer := make([]byte, mtu); !d.closed.Load(); {
		patience := 100 * time.Millisecond
		if len(onTheirWay) > 0 {
			patience = max(time.Until(onTheirWay[0].due), 0)
		}
		if ready, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(patience))), nil); ready > 0 {
			if n, _ := unix.Read(fd, buffer); n >= 20 && buffer[0]>>4 == 4 { // IPv4
				swapped := slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:n])
				onTheirWay = append(onTheirWay, packet{swapped, time.Now().Add(time.Duration(d.roundTrip.Load() / 2))})
			}
		}
		for ; len(onTheirWay) > 0 && !time.Now().Before(onTheirWay[0].due); onTheirWay = onTheirWay[1:] {
			_, _ = unix.Write(fd, onTheirWay[0].bytes) // TCP sends it again
		}
	}
}

func (d *distance) close() {
	d.closed.Store(true)
	_ = d.device.Close()
}

// reroute has a node's peers reach it over the distance.
func reroute(argv []string) []string {
	onto := func(host, addrs string) string { return strings.ReplaceAll(addrs, "127.0.0.1", host) }
	peer, join := slices.Index(argv, "--peer")+1, slices.Index(argv, "--join")+1
	advertised := onto(farHost, argv[peer])
	argv[peer], argv[join] = onto(nearHost, argv[peer]), onto(farHost, argv[join])
	return append(argv, "--advertise", advertised)
}

// hasDialled reports whether a process has a connection open to a node's peer address.
func hasDialled(pid int, peerAddr string) (bool, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false, err
	}
	open, openErr := process.FileDescriptorTargets()
	sockets, err := netlink.SocketDiagTCP(unix.AF_INET)
	for _, s := range sockets {
		if strings.HasSuffix(peerAddr, fmt.Sprint(":", s.ID.DestinationPort)) && slices.Contains(open, fmt.Sprintf("socket:[%d]", s.INode)) {
			return true, nil
		}
	}
	return false, errors.Join(openErr, err)
}
