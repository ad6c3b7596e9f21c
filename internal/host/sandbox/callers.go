package sandbox

import (
	"fmt"
	"net/netip"
)

// SocketFrom returns the inode of the socket that has made a connection, or zero once no process has that open.
func (n *Net) SocketFrom(from, to netip.AddrPort) (inode uint32, _ error) {
	sockets, err := n.sockets()
	for _, socket := range sockets {
		if id := socket.ID; id.SourcePort == from.Port() && id.DestinationPort == to.Port() && id.Destination.Equal(to.Addr().AsSlice()) && socket.INode != 0 {
			return socket.INode, nil
		}
	}
	return 0, err
}

// HoldsSocket reports whether a process of the cell is seen to have a socket open.
func (c *Cell) HoldsSocket(inode uint32) bool {
	link := fmt.Sprintf("socket:[%d]", inode)
	for member := range c.Members() {
		for name := range member.openFiles {
			if name == link {
				return true
			}
		}
	}
	return false
}
