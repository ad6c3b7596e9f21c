package dev

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Ports are drawn from below the kernel's ephemeral range, where no outgoing
// connection can take one while its node is down.
const firstPort, portCount = 10000, 22000

// FreeAddrs returns loopback addresses that are free for both TCP and UDP.
func FreeAddrs(count int) ([]string, error) {
	var addrs []string
	for tries := 0; len(addrs) < count; tries++ {
		if tries == portCount {
			return nil, errors.New("find free ports on 127.0.0.1: none left, or the loopback interface is down")
		}
		addr := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))
		if reserve(addr) && free(addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs, nil
}

// reserve keeps an address from every other caller on this machine, until this process
// ends: its node may not have bound it yet, or may be down for a while.
func reserve(addr string) bool {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if err = unix.Bind(fd, &unix.SockaddrUnix{Name: "@tidewell-port-" + addr}); err != nil {
		_ = unix.Close(fd)
	}
	return err == nil
}

func free(addr string) bool {
	// A child that was forked meanwhile would hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	return err == nil && udp.Close() == nil
}

func listening(addr string) bool {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	return err == nil && conn.Close() == nil
}
