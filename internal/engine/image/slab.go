package image

import (
	"bytes"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	slabBytes = 64 << 20
	unitBytes = 4 * PageSize
	// slabIdleTime is how long the slab keeps its memory after its last use.
	slabIdleTime = 30 * time.Second
	// keptBytes are never given back. A guest may pass them on to its host, and then pays 3 ms for each MB in the next storm.
	keptBytes = 16 << 20
)

// slab lends large buffers. It lies in huge pages outside Go's heap, and is not collected
// in the middle of a storm: a disk fills such memory over twice as fast as fresh small pages.
// It always lends the first room that fits, since memory that a guest has never touched is dear.
type slab struct {
	bytes int

	mu     sync.Mutex // guards the fields below
	memory []byte     // nil until the first use
	lent   []byte     // 1 for each unit that is
	loans  int
	trim   *time.Timer
}

var largeBuffers = slab{bytes: slabBytes}

// unitsFor is room to read that many bytes from any offset.
func unitsFor(size int) int {
	return (size + checksumSlackBytes + sectorSlackBytes + unitBytes - 1) / unitBytes
}

// borrow returns room for up to maxPieceBytes, or nil if none is left.
func (s *slab) borrow(size int) *buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.memory == nil {
		s.allocate()
	}
	var free [maxPieceBytes/unitBytes + 2]byte
	count := unitsFor(size)
	first := bytes.Index(s.lent, free[:count])
	if first < 0 {
		return nil
	}
	units := s.lent[first:][:count]
	for i := range units {
		units[i] = 1
	}
	s.loans++
	end := (first + count) * unitBytes
	return &buffer{bytes: s.memory[first*unitBytes : end : end], giveBack: func(*buffer) { s.giveBack(units) }}
}

func (s *slab) allocate() {
	memory, err := unix.Mmap(-1, 0, s.bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_DONTFORK)
	s.memory, s.lent, s.trim = memory, make([]byte, s.bytes/unitBytes), time.AfterFunc(slabIdleTime, s.trimIfIdle)
}

func (s *slab) giveBack(units []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(units)
	if s.loans--; s.idle() {
		s.trim.Reset(slabIdleTime)
	}
}

func (s *slab) idle() bool { return s.loans == 0 }

func (s *slab) trimIfIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle() {
		_ = unix.Madvise(s.memory[min(keptBytes, len(s.memory)):], unix.MADV_DONTNEED)
	}
}
