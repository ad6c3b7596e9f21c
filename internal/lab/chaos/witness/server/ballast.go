package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	leastPages   = 4096
	wordsPerPage = 512
	pageSize     = 8 * wordsPerPage
	pagesChecked = 4
	// One request in discardEvery gives up to mostDiscarded pages back to the kernel.
	discardEvery, mostDiscarded = 16, 8
)

// ballast is memory that changes a little with each request. A page that a wake brings back
// from the wrong layer of an image, or after it was discarded, no longer matches its stamp.
type ballast struct {
	mu     sync.Mutex // guards all below
	stamps []uint64   // zero for a page of zeros
	memory []byte
}

func newBallast(extraBytes int) (*ballast, error) {
	pages := leastPages + extraBytes/pageSize
	memory, err := unix.Mmap(-1, 0, pages*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map the ballast: %w", err)
	}
	b := &ballast{memory: memory, stamps: make([]uint64, pages)}
	for page := range pages {
		b.stamp(page)
	}
	return b, nil
}

func (b *ballast) words(page int) *[wordsPerPage]uint64 {
	return (*[wordsPerPage]uint64)(unsafe.Pointer(&b.memory[page*pageSize]))
}

func (b *ballast) expected(page, word int) uint64 { return b.stamps[page] * uint64(2*word+1) }

func (b *ballast) stamp(page int) {
	b.stamps[page] = rand.Uint64()
	for i := range wordsPerPage {
		b.words(page)[i] = b.expected(page, i)
	}
}

func (b *ballast) discard(first, pages int) error {
	clear(b.stamps[first:][:pages])
	return unix.Madvise(b.memory[first*pageSize:][:pages*pageSize], unix.MADV_DONTNEED)
}

// stir rewrites one page and may discard some, and describes any damage in a few others.
func (b *ballast) stir() (damage string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range pagesChecked {
		page := rand.IntN(len(b.stamps))
		for i, word := range b.words(page) {
			if want := b.expected(page, i); word != want {
				return fmt.Sprintf("word %d of the app's page %d is %#x, not %#x", i, page, word, want)
			}
		}
	}
	b.stamp(rand.IntN(len(b.stamps)))
	if rand.IntN(discardEvery) == 0 {
		if err := b.discard(rand.IntN(len(b.stamps)-mostDiscarded), 1+rand.IntN(mostDiscarded)); err != nil {
			return fmt.Sprint("discard pages: ", err)
		}
	}
	return ""
}
