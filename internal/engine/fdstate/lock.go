package fdstate

import (
	"errors"
	"fmt"
	"slices"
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

// checkMappedLocks refuses a lock that belongs to an open file whose descriptors are all closed. It lasts as long as the file is mapped.
func (c *capturer) checkMappedLocks() error {
	seen, fuse := map[fileID]bool{}, proc.FUSEDevices(c.mounts)
	for _, t := range c.state.Tables {
		for _, fd := range t.FDs {
			info := c.holders[fd.Description].info
			if mount := c.mounts[info.Int("mnt_id")]; mount != nil && slices.ContainsFunc(fd.Locks, func(l lock) bool { return l.Class != lockPOSIX }) {
				seen[fileID{proc.Device(mount), info.Number("ino", 10)}] = true
			}
		}
	}
	var inTemp, onVolumes []volumeFile
	for _, p := range c.tree.Procs {
		for _, m := range p.Named {
			file, id := volumeFile{Link: proc.MappedFile(p.PID, m.Start, m.End), Path: []byte(m.Path)}, fileID{m.Dev, m.Inode}
			switch {
			case seen[id]:
			case fuse[m.Dev]:
				onVolumes = append(onVolumes, file)
			case c.isTempDevice(m.Dev):
				inTemp = append(inTemp, file)
			}
			seen[id] = true
		}
	}
	if err := checkUnlocked(inTemp); err != nil || len(onVolumes) == 0 {
		return err
	}
	_, err := askHelper(helperRequest{Unlocked: onVolumes})
	return err
}

// checkUnlocked fails if a file has a flock or an OFD lock.
func checkUnlocked(files []volumeFile) error {
	for _, f := range files {
		fd, err := unix.Open(f.Link, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open %s: %w", f.Path, err)
		}
		const ofdOwner = -1
		region := unix.Flock_t{Type: unix.F_WRLCK}
		err = errors.Join(unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &region), unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB))
		_ = unix.Flock(fd, unix.LOCK_UN) // a child that the node is forking may have the descriptor too
		unix.Close(fd)
		if errors.Is(err, unix.EWOULDBLOCK) || region.Type != unix.F_UNLCK && region.Pid == ofdOwner {
			return unsupported("a lock on %s that only a mapping holds", f.Path)
		} else if err != nil {
			return fmt.Errorf("look for locks on %s: %w", f.Path, err)
		}
	}
	return nil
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
