package pace

import (
	"hash/crc32"
	"sync/atomic"
	"time"
)

// board says which stacks have lately needed the disk. It takes no lock, as the nodes of one disk share it.
// A lost or stale note only makes a chore sooner or later.
type board struct {
	*notes
	epoch time.Time
}

type notes struct {
	urgent, faulted latest
	wakes           [16]atomic.Uint64 // that have yet to answer, by their stacks' tags
	stillAt         atomic.Uint64     // when the background last began to stand still
	copiedAt        atomic.Uint64     // when a replica's copy last took a turn
}

// latest has the notes of the two latest distinct stacks, latest first.
type latest [2]atomic.Uint64

// A note is microseconds since the board's epoch, and then a stack's tag.
const tagBits = 16

type tag uint16

func tagOf(stack string) tag { return tag(crc32.ChecksumIEEE([]byte(stack))) }

func newBoard() *board { return &board{new(notes), time.Now().Add(-time.Hour)} }

func (b *board) encode(stack tag, at time.Time) uint64 {
	return uint64(at.Sub(b.epoch).Microseconds())<<tagBits | uint64(stack)
}

// timeOf takes a note from the future, as another clock may have left, for an old one.
func (b *board) timeOf(note uint64, now time.Time) time.Time {
	if at := b.epoch.Add(time.Duration(note>>tagBits) * time.Microsecond); at.Sub(now) < time.Second {
		return at
	}
	return b.epoch
}

func (b *board) note(l *latest, stack tag, now time.Time) {
	if last := l[0].Swap(b.encode(stack, now)); tag(last) != stack {
		l[1].Store(last)
	}
}

// besides returns the time of the latest note of any other stack.
func (b *board) besides(l *latest, stack tag, now time.Time) time.Time {
	if last := l[0].Load(); tag(last) != stack {
		return b.timeOf(last, now)
	}
	return b.timeOf(l[1].Load(), now)
}

func (b *board) wakeOf(stack tag) *atomic.Uint64 { return &b.wakes[int(stack)%len(b.wakes)] }

func (b *board) beginWake(stack tag, now time.Time) {
	note := b.encode(stack, now)
	if b.wakeOf(stack).Store(note); now.Sub(b.timeOf(b.stillAt.Load(), now)) >= stillEvery {
		b.stillAt.Store(note)
	}
}

func (b *board) endWake(stack tag) {
	if note := b.wakeOf(stack).Load(); tag(note) == stack {
		b.wakeOf(stack).CompareAndSwap(note, 0)
	}
}

// wakeBegan returns an old time unless the stack's wake has yet to answer.
func (b *board) wakeBegan(stack tag, now time.Time) time.Time {
	if note := b.wakeOf(stack).Load(); tag(note) == stack {
		return b.timeOf(note, now)
	}
	return b.epoch
}

// wakeBesides returns when the latest wake began of any other stack that has yet to answer.
func (b *board) wakeBesides(stack tag, now time.Time) time.Time {
	began := b.epoch
	for i := range b.wakes {
		if note := b.wakes[i].Load(); tag(note) != stack {
			began = later(began, b.timeOf(note, now))
		}
	}
	return began
}
