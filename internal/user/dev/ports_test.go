package dev

import (
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// inOwnNetwork moves the test's thread into a network of its own, with these ephemeral ports.
func inOwnNetwork(t *testing.T, ephemeralPorts string) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte(ephemeralPorts), 0))
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(fd)
	up, err := unix.NewIfreq("lo")
	require.NoError(t, err)
	up.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, up))
}

func TestPortsStayNearTheProxiesAndNoConnectionTakesThem(t *testing.T) {
	inOwnNetwork(t, "8000 8600")
	c := &Cluster{opts: Options{Port: 8080}}
	require.NoError(t, c.layOut(100))
	require.NoError(t, c.layOut(120)) // the proxies grow into the other ports

	server, err := net.Listen("tcp", loopback(9000))
	require.NoError(t, err)
	defer server.Close()
	for err == nil {
		var conn net.Conn
		if conn, err = net.Dial("tcp", loopback(9000)); err == nil {
			defer conn.Close()
		}
	}
	require.ErrorIs(t, err, unix.EADDRNOTAVAIL)

	for _, n := range c.Nodes {
		for _, addr := range []string{n.HTTP, n.API, n.Peer} {
			require.InDelta(t, 8080, netip.MustParseAddrPort(addr).Port(), 400)
			listener, err := net.Listen("tcp", addr)
			require.NoError(t, err)
			defer listener.Close()
		}
	}
}
