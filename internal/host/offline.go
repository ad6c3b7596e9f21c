package host

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/egress"
	"tidewell/internal/host/sandbox"
)

func isOffline(release app.Release) bool { return release.IsOff(app.CallingOut) }

// gate is Spec.Gate, unless outbound traffic is off. A release that turns it on has it while it is tried, since it may need it to boot.
func (in *Instance) gate(ctx context.Context) error {
	in.mu.Lock()
	offline := isOffline(in.release)
	for proc := range in.processes {
		offline = offline && (proc.version <= in.release.Version || proc.offline)
	}
	in.mu.Unlock()
	if offline {
		return fmt.Errorf("%w until `tidewell turn on %s outbound`", egress.ErrOff, in.spec.ID.Name())
	}
	return in.spec.Gate(ctx)
}

var errKeptIn = errors.New("a migration that no release line names reaches only the app's own servers")

// admitOutbound refuses the connections of a command that is kept in. It shares the stack's network with the app, so while
// it runs a connection must be seen to be another's. One that is closed already can hear no database, and passes if the app runs.
func (in *Instance) admitOutbound(box *sandbox.Box, inner *net.TCPConn) error {
	var kept *process
	var others []*process
	in.mu.Lock()
	for proc := range in.processes {
		if proc.keptIn != nil {
			kept = proc
		} else {
			others = append(others, proc)
		}
	}
	in.mu.Unlock()
	if kept == nil {
		return nil
	}
	from, to := inner.RemoteAddr().(*net.TCPAddr).AddrPort(), inner.LocalAddr().(*net.TCPAddr).AddrPort()
	inode, err := box.SocketFrom(from, to)
	if inode != 0 && !kept.cell.HoldsSocket(inode) {
		if slices.ContainsFunc(others, func(p *process) bool { return p.cell.HoldsSocket(inode) }) {
			return nil
		}
		inode, err = box.SocketFrom(from, to)
	}
	if err != nil {
		return fmt.Errorf("find who has made it: %w", err)
	} else if inode == 0 && slices.ContainsFunc(others, (*process).isOfApp) {
		return nil
	}
	kept.keptIn(to, greetsPostgres(inner))
	return errKeptIn
}

// greetsPostgres reports whether a caller begins with protocol 3, or with a request for encryption.
func greetsPostgres(caller net.Conn) bool {
	const patience, protocol, request = 2 * time.Second, 3, 1234
	var head [8]byte // a length, and two halves of a version
	_ = caller.SetReadDeadline(time.Now().Add(patience))
	_, err := io.ReadFull(caller, head[:])
	major := binary.BigEndian.Uint16(head[4:])
	return err == nil && binary.BigEndian.Uint16(head[:]) == 0 && (major == protocol || major == request)
}
