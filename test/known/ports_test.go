package known

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// These ports are above those that the kernel gives to outgoing connections, so they stay free.
const (
	firstPort     = 62200
	lastPort      = 65535
	portsOfScript = 100
)

// claimPorts returns the first of a script's ports, which no other run on this machine gets until the test ends.
// Scripts name their namespaces and subnets after it too.
func claimPorts(t *testing.T) int {
	for first := firstPort; first+portsOfScript <= lastPort; first += portsOfScript {
		claim, err := net.ListenPacket("unixgram", fmt.Sprint("@tidewell-known-ports-", first))
		if err != nil {
			continue
		}
		if areFree(first) {
			t.Cleanup(func() { claim.Close() })
			return first
		}
		claim.Close()
	}
	require.FailNow(t, "no free ports")
	return 0
}

func areFree(first int) bool {
	// A child that was forked meanwhile would hold a port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := first; port < first+portsOfScript; port++ {
		addr := fmt.Sprint("127.0.0.1:", port)
		tcp, err := net.Listen("tcp", addr)
		if err != nil {
			return false
		}
		tcp.Close()
		udp, err := net.ListenPacket("udp", addr)
		if err != nil {
			return false
		}
		udp.Close()
	}
	return true
}
