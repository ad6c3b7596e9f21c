package cow

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Cache is the kernel's cache of a File. Its methods need no lock.
type Cache interface {
	// Lacks reports whether a read of the slot would wait for the disk.
	Lacks(slot uint64) bool
	// Fetch does that waiting. The read that follows reports any trouble.
	Fetch(slot uint64)
}

// Uncached is what an impatient Tree returns in place of waiting for the disk.
type Uncached struct {
	cache Cache
	slot  uint64
}

func (Uncached) Error() string { return "a block is not in memory" }

// Fetch returns once the block is.
func (u Uncached) Fetch() { u.cache.Fetch(u.slot) }

type pageCache struct{ *File }

func (c pageCache) Lacks(slot uint64) (lacks bool) {
	if conn, err := c.holder(slot).SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			_, err := unix.Preadv2(int(fd), [][]byte{make([]byte, 1)}, int64(slot)*BlockBytes, unix.RWF_NOWAIT)
			lacks = errors.Is(err, unix.EAGAIN) // not every file system can tell
		})
	}
	return lacks
}

func (c pageCache) Fetch(slot uint64) {
	c.reads.Time(func() { _, _ = c.holder(slot).ReadAt(make([]byte, 1), int64(slot)*BlockBytes) })
}

func (t *Tree) readOne(p Pointer, dst []byte) error {
	if t.Impatient && p.Slot != 0 && t.file.Cache.Lacks(p.Slot) {
		return Uncached{t.file.Cache, p.Slot}
	}
	return t.file.ReadOne(p, dst)
}
