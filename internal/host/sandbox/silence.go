package sandbox

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// timeWait is how long Linux lists a connection that has closed in good order.
const timeWait = time.Minute

// WasSilent reports whether the server on a port has surely sent nothing for so long, which must be well under timeWait.
func (n *Net) WasSilent(port int, span time.Duration) (silent bool) {
	spoke := func(socket *netlink.InetDiagTCPInfoResp) bool {
		switch end := socket.InetDiagMsg; {
		case end.State == netlink.TCP_LISTEN, int(end.ID.SourcePort) != port && int(end.ID.DestinationPort) != port:
			return false
		case end.State == netlink.TCP_TIME_WAIT:
			return timeWait-time.Duration(end.Expires)*time.Millisecond < span
		}
		info := socket.TCPInfo
		return info == nil || time.Duration(min(info.Last_data_sent, info.Last_data_recv))*time.Millisecond < span
	}
	err := n.Do(func() error {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			if sockets, err := netlink.SocketDiagTCPInfo(family); err != nil || slices.ContainsFunc(sockets, spoke) {
				return err
			}
		}
		counters, err := os.ReadFile("/proc/thread-self/net/snmp")
		silent = tcpCounter(string(counters), "EstabResets") == "0" // a reset leaves no other trace
		return err
	})
	return silent && err == nil
}

// tcpCounter reads a line of names and the line of values below it. It returns "" for a name that is not there.
func tcpCounter(counters, name string) string {
	var fields []string
	for line := range strings.Lines(counters) {
		if strings.HasPrefix(line, "Tcp:") {
			fields = append(fields, strings.Fields(line)...)
		}
	}
	names, values := fields[:len(fields)/2], fields[len(fields)/2:]
	if at := slices.Index(names, name); at >= 0 {
		return values[at]
	}
	return ""
}
