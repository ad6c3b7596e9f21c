package dev

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	firstPort, portCount = 1024, 1<<16 - 1024
	// Without a port to stay near, the search begins somewhere below Linux's default ephemeral range.
	firstRandomPort, randomPorts = 10000, 20000
	// roomForProxies lets a cluster grow without moving its other ports.
	roomForProxies = 100
)

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func randomPort() int { return firstRandomPort + rand.IntN(randomPorts) }

// FreeAddrs returns loopback addresses that are free for both TCP and UDP.
func FreeAddrs(count int) (addrs []string, err error) {
	addrs = make([]string, count)
	for i := 0; i < count && err == nil; i++ {
		addrs[i], _, err = freeAddrFrom(randomPort(), func(string) bool { return false })
	}
	return addrs, err
}

// FreePortsInARow returns the first of count free ports that follow each other, as Options.Port needs.
func FreePortsInARow(count int) (int, error) {
	first := randomPort()
	for next := first; next-first != count; {
		_, after, err := freeAddrFrom(next, func(string) bool { return false })
		if err != nil {
			return 0, err
		}
		if after != next+1 {
			first = after - 1
		}
		next = after
	}
	return first, nil
}

// freeAddrFrom returns the first free address from a port on, and the port after it.
func freeAddrFrom(port int, taken func(addr string) bool) (addr string, next int, err error) {
	for i := range portCount {
		next = firstPort + (max(port, firstPort)-firstPort+i)%portCount
		if addr = loopback(next); !taken(addr) && reserve(addr) && free(addr) {
			return addr, next + 1, nil
		}
	}
	return "", 0, errors.New("find free ports on 127.0.0.1: none left, or the loopback interface is down")
}

// assignAddrs gives each node the addresses that it lacks, or that are now a proxy's, and holds them all.
func (c *Cluster) assignAddrs() (err error) {
	next, proxies, used := randomPort(), map[string]bool{}, map[string]bool{}
	for i, n := range c.Nodes {
		if c.opts.Port != 0 {
			next, n.HTTP = c.opts.Port+roomForProxies, loopback(c.opts.Port+i)
			proxies[n.HTTP] = true
		}
		used[n.HTTP], used[n.API], used[n.Peer] = true, true, true
	}
	for _, n := range c.Nodes {
		for _, addr := range []*string{&n.HTTP, &n.API, &n.Peer} {
			if *addr == "" || proxies[*addr] && addr != &n.HTTP {
				if *addr, next, err = freeAddrFrom(next, func(addr string) bool { return used[addr] }); err != nil {
					return err
				}
			}
			hold(*addr)
		}
	}
	return nil
}

var held sync.Map // address to nothing

// hold keeps the kernel from giving a port to an outgoing connection, until this process ends. The
// socket never listens, so a node can bind the port beside it. If that fails, the node says why.
func hold(addr string) {
	parsed, err := netip.ParseAddrPort(addr)
	if _, already := held.Load(addr); already || err != nil {
		return
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	if unix.Bind(fd, &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}) != nil {
		_ = unix.Close(fd)
		return
	}
	held.Store(addr, nil)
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
