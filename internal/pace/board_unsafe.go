package pace

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BoardsDir is where a machine's nodes meet. It is in memory, since faults write there.
const BoardsDir = "/dev/shm/tidewell-disks"

// boardsName changes when a field of notes moves.
const boardsName = "boards.1"

const boardCount, boardBytes = 1024, 256

var _ [boardBytes - unsafe.Sizeof(notes{})]byte // they fit

// ShareDisk makes this node and the others of its cluster that use the same disk make way for each other's wakes.
// They meet in a file in dir, which must be this user's alone. The file is never removed and never grows.
func (s *Scheduler) ShareDisk(dir string, clusterKey []byte) error {
	var own unix.Stat_t
	if err := unix.Stat(s.dir, &own); err != nil {
		return fmt.Errorf("find the disk of %s: %w", s.dir, err)
	}
	path := filepath.Join(dir, boardsName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, boardCount*boardBytes); err != nil { // or a note could fault
		return fmt.Errorf("reserve %s: %w", path, err)
	}
	all, err := unix.Mmap(int(file.Fd()), 0, boardCount*boardBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	index := crc32.ChecksumIEEE(fmt.Append(nil, own.Dev, clusterKey)) % boardCount
	s.disk.board.Store(&board{(*notes)(unsafe.Pointer(&all[index*boardBytes])), bootTime()})
	return nil
}

// bootTime is the zero of the monotonic clock, on which all nodes agree. A pause between two readings would shift it, so the best counts.
func bootTime() (boot time.Time) {
	for range 8 {
		var uptime unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // which every kernel has
		boot = later(boot, before.Add(-time.Duration(uptime.Nano())))
	}
	return boot
}
