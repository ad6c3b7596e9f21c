package dev

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// Ports are drawn from below the kernel's ephemeral range, where no outgoing
// connection can take one while its node is down.
const firstPort, portCount = 10000, 22000

// handedOut holds the ports that this process has given away but may not have bound yet.
var handedOut sync.Map

// FreeAddrs returns loopback addresses that are free for both TCP and UDP.
func FreeAddrs(count int) ([]string, error) {
	var addrs []string
	for tries := 0; len(addrs) < count; tries++ {
		if tries == portCount {
			return nil, errors.New("find free ports on 127.0.0.1: none left, or the loopback interface is down")
		}
		addr := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))
		if _, taken := handedOut.LoadOrStore(addr, true); !taken && free(addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs, nil
}

func free(addr string) bool {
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
