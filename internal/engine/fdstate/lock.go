package fdstate

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

var lockClasses = map[string]lockClass{"POSIX": lockPOSIX, "OFDLCK": lockOFD, "FLOCK": lockFlock}

// parseLocks reads lines such as "1: POSIX ADVISORY WRITE 812 00:2a:7 0 EOF".
func parseLocks(info proc.Fields) ([]lock, error) {
	var locks []lock
	for _, line := range info.Lines("lock:") {
		var number, class, mode, access, pid, inode, end string
		var l lock
		if _, err := fmt.Sscan(line, &number, &class, &mode, &access, &pid, &inode, &l.Start, &end); err != nil {
			return nil, fmt.Errorf("parse file lock %q: %w", line, err)
		}
		var known bool
		if l.Class, known = lockClasses[class]; !known {
			return nil, unsupported("a file %s", strings.ToLower(class))
		}
		l.Write = access == "WRITE"
		if last, err := strconv.ParseInt(end, 10, 64); err == nil {
			l.Length = last - l.Start + 1
		}
		locks = append(locks, l)
	}
	return locks, nil
}

func (s *script) takeLock(fd int, l lock) {
	how, region := unix.LOCK_SH, unix.Flock_t{Type: unix.F_RDLCK, Start: l.Start, Len: l.Length}
	if l.Write {
		how, region.Type = unix.LOCK_EX, unix.F_WRLCK
	}
	switch l.Class {
	case lockFlock:
		s.call("lock file", unix.SYS_FLOCK, fd, how|unix.LOCK_NB)
	case lockOFD:
		s.call("lock file region", unix.SYS_FCNTL, fd, unix.F_OFD_SETLK, cStruct(region))
	default:
		s.call("lock file region", unix.SYS_FCNTL, fd, unix.F_SETLK, cStruct(region))
	}
}

// describeOwner records who gets SIGIO from a pipe or socket. nginx's master does.
func (c *capturer) describeOwner(fd int, d *description) error {
	ownerType, pid, err := getOwner(fd)
	if err != nil || pid == 0 {
		return err
	}
	signal, err := unix.FcntlInt(uintptr(fd), unix.F_GETSIG, 0)
	if err != nil {
		return fmt.Errorf("read readiness signal: %w", err)
	}
	status, err := proc.Status(pid)
	if err != nil {
		return unsupported("readiness signals to a process group whose leader is gone")
	}
	d.Owner = &owner{Type: ownerType, NSPID: status.Int("NSpid"), Signal: signal}
	return nil
}

func (s *script) setOwner(fd int, o *owner) {
	s.call("set descriptor owner", unix.SYS_FCNTL, fd, unix.F_SETOWN_EX, cStruct([2]int32{int32(o.Type), int32(o.NSPID)}))
	if o.Signal != 0 {
		s.call("set readiness signal", unix.SYS_FCNTL, fd, unix.F_SETSIG, o.Signal)
	}
}
