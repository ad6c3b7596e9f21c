package sandbox

import (
	"strconv"
	"strings"
)

// Bounds on what PortOwners reads.
const mostDescriptors, mostSocketTableBytes = 1024, 1 << 20

// PortOwners returns, for the local port of each TCP socket, the pids that have it open. It may miss some.
func (c *Cell) PortOwners() map[int][]int {
	owners := map[int][]int{}
	var ports map[string]int
	for member := range c.Members() {
		if len(ports) == 0 {
			ports = member.portsBySocket()
		}
		folder, err := member.root.Open(member.pid + "/fd")
		if err != nil {
			continue
		}
		descriptors, _ := folder.Readdirnames(mostDescriptors)
		_ = folder.Close()
		pid, _ := member.PIDs()
		for _, fd := range descriptors {
			target, _ := member.root.Readlink(member.pid + "/fd/" + fd)
			if port, isTCP := ports[target]; isTCP {
				owners[port] = append(owners[port], pid)
			}
		}
	}
	return owners
}

// portsBySocket names each socket as its descriptor's link does.
func (m Member) portsBySocket() map[string]int {
	const local, inode = 1, 9
	ports := map[string]int{}
	for line := range strings.Lines(m.readUpTo("net/tcp", mostSocketTableBytes) + m.readUpTo("net/tcp6", mostSocketTableBytes)) {
		if fields := strings.Fields(line); len(fields) > inode {
			_, hex, _ := strings.Cut(fields[local], ":")
			if port, err := strconv.ParseUint(hex, 16, 16); err == nil {
				ports["socket:["+fields[inode]+"]"] = int(port)
			}
		}
	}
	return ports
}
