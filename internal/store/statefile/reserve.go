package statefile

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	reserveBytes = 8 << 20
	// ownBytes of the reserve are only ever lent, for one small file at a time.
	ownBytes    = 2 << 20
	reserveStep = 16 << 10
)

// Reserve is a file that holds room for a node's own small files, so that a node whose disk
// is full can still start, be drained and take part in a recovery. A nil one holds none.
type Reserve struct {
	path string

	mu    sync.Mutex
	bytes int64
}

// NewReserve takes up the reserve in a node's folder, or makes it if there is room.
func NewReserve(dir string) *Reserve {
	r := &Reserve{path: filepath.Join(dir, "reserve")}
	if info, err := os.Stat(r.path); err == nil {
		r.bytes = info.Size()
	}
	r.Refill()
	return r
}

// Lend calls save, which must replace a file as a whole, again with more room for as long as it lacks that.
func (r *Reserve) Lend(save func() error) error {
	err := save()
	if r == nil || !errors.Is(err, unix.ENOSPC) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.grow(r.bytes) // into the room of the file that was replaced
	for loan := int64(reserveStep); errors.Is(err, unix.ENOSPC) && r.shrink(max(0, r.bytes-loan)); loan *= 2 {
		err = save()
	}
	return err
}

// Spend gives most of the room to the logs, for a recovery or for replicas that leave, if the disk is short.
func (r *Reserve) Spend() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if free, err := FreeBytes(filepath.Dir(r.path)); err == nil && free < LeastLeftBytes {
		r.shrink(ownBytes)
	}
}

// Refill takes back what was spent, once the disk can spare it.
func (r *Reserve) Refill() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes < reserveBytes {
		if free, err := FreeBytes(filepath.Dir(r.path)); err == nil && free > LeastLeftBytes+reserveBytes {
			r.grow(reserveBytes)
		}
	}
}

func (r *Reserve) shrink(bytes int64) bool {
	if bytes >= r.bytes || os.Truncate(r.path, bytes) != nil {
		return false
	}
	if r.bytes = bytes; bytes == 0 {
		_ = os.Remove(r.path) // it may be an inode that is lacking
	}
	return true
}

// grow takes what room there is.
func (r *Reserve) grow(bytes int64) {
	file, err := os.OpenFile(r.path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	for r.bytes < bytes && unix.Fallocate(int(file.Fd()), 0, r.bytes, reserveStep) == nil {
		r.bytes += reserveStep
	}
}
