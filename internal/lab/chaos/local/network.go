package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// isolatedVariable marks the copy of the program that Isolate started.
const isolatedVariable = "TIDELAB_ISOLATED"

// Isolated reports whether this process has a network namespace of its own, from Isolate.
func Isolated() bool {
	own, _ := os.Readlink("/proc/self/ns/net")
	outer := os.Getenv(isolatedVariable)
	return outer != "" && outer != own
}

// Isolate runs this program again, with the same arguments, in new network and mount namespaces.
// There it can cut traffic and mount disks without touching the machine's own.
func Isolate(ctx context.Context) error {
	outer, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return fmt.Errorf("find this network namespace: %w", err)
	}
	runtime.LockOSThread() // the parent-death signal follows the thread that forked
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolatedVariable+"="+outer), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Unshareflags: unix.CLONE_NEWNS, Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("make a network namespace (this needs root): %w", err)
	}
	if err := cmd.Wait(); !cmd.ProcessState.Success() {
		return err
	}
	return nil
}

// host is a node's network namespace. This process's own is the router between all of them.
type host struct {
	namespace *os.File
	ip        net.IP
}

func becomeRouter() error {
	if !Isolated() {
		return errors.New("route between nodes: this process shares the machine's network")
	}
	return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0)
}

func hostIP(number int) net.IP { return net.IPv4(10, 0, byte(number), 2) }

func newHost(number int) (*host, error) {
	h := &host{ip: hostIP(number)}
	router := net.IPv4(10, 0, byte(number), 1)
	outer := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("node", number)}, PeerName: "eth0"}
	var inside *netlink.Handle
	made := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			h.namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		if err == nil {
			inside, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		}
		made <- err
	}()
	if err := <-made; err != nil {
		return nil, fmt.Errorf("make a node's network namespace: %w", err)
	}
	defer inside.Close()
	outer.PeerNamespace = netlink.NsFd(h.namespace.Fd())
	err := errors.Join(
		netlink.LinkAdd(outer), bringUp(&netlink.Handle{}, outer.Name, router),
		bringUp(inside, "lo", nil), bringUp(inside, outer.PeerName, h.ip), inside.RouteAdd(&netlink.Route{Gw: router}))
	if err != nil {
		return nil, fmt.Errorf("connect a node's network namespace: %w", err)
	}
	return h, nil
}

func bringUp(handle *netlink.Handle, name string, ip net.IP) error {
	link, err := handle.LinkByName(name)
	if err == nil && ip != nil {
		err = handle.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: ip, Mask: net.CIDRMask(24, 32)}})
	}
	if err != nil {
		return err
	}
	return handle.LinkSetUp(link)
}

// enter is the start of a command line that runs the rest on the host.
func (h *host) enter() []string {
	return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd())}
}

// blackhole is the rule that silently drops what one host sends to another.
func blackhole(from, to *host) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Src, rule.Dst, rule.Type = netlink.NewIPNet(from.ip), netlink.NewIPNet(to.ip), unix.RTN_BLACKHOLE
	return rule
}
