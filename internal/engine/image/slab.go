package image

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	slabBytes = 64 << 20
	// slabIdleTime is how long the slab keeps its memory after its last use.
	slabIdleTime = 30 * time.Second
)

// slab lends large buffers. It lies in huge pages outside Go's heap, and is not collected
// in the middle of a storm: a disk fills such memory over twice as fast as fresh small pages.
type slab struct {
	bytes, bufferPages int

	mu     sync.Mutex // guards the fields below
	memory []byte     // nil until the first use
	free   []*buffer  // the one used last is lent first
	trim   *time.Timer
}

var largeBuffers = slab{bytes: slabBytes, bufferPages: MaxReadPages}

// bufferBytes is room to read that many blocks from any offset.
func (s *slab) bufferBytes() int {
	return s.bufferPages*PageSize + checksumSlackBytes + sectorSlackBytes
}

// borrow returns nil if every buffer is in use.
func (s *slab) borrow() *buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.memory == nil {
		s.allocate()
	}
	if len(s.free) == 0 {
		return nil
	}
	b := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return b
}

func (s *slab) allocate() {
	memory, err := unix.Mmap(-1, 0, s.bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_DONTFORK)
	s.memory, s.trim = memory, time.AfterFunc(slabIdleTime, s.trimIfIdle)
	size := s.bufferBytes()
	for i := s.bytes/size - 1; i >= 0; i-- {
		s.free = append(s.free, &buffer{bytes: memory[i*size:][:size:size], giveBack: s.giveBack})
	}
}

func (s *slab) giveBack(b *buffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free = append(s.free, b); s.idle() {
		s.trim.Reset(slabIdleTime)
	}
}

func (s *slab) idle() bool { return len(s.free) == s.bytes/s.bufferBytes() }

func (s *slab) trimIfIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle() {
		_ = unix.Madvise(s.memory, unix.MADV_DONTNEED)
	}
}
