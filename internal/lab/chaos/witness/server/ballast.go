package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
)

const (
	ballastPages = 4096
	wordsPerPage = 512
	pagesChecked = 4
)

// ballast is memory that changes a little with each request. A page that a wake
// brings back from the wrong layer of an image no longer matches its stamp.
type ballast struct {
	mu     sync.Mutex // guards all below
	stamps [ballastPages]uint64
	pages  [ballastPages][wordsPerPage]uint64
}

func newBallast() *ballast {
	b := &ballast{}
	for page := range b.pages {
		b.stamp(page)
	}
	return b
}

func (b *ballast) stamp(page int) {
	b.stamps[page] = rand.Uint64()
	for i := range b.pages[page] {
		b.pages[page][i] = b.stamps[page] + uint64(i)
	}
}

// stir rewrites one page, and describes any damage in a few others.
func (b *ballast) stir() (damage string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range pagesChecked {
		page := rand.IntN(ballastPages)
		for i, word := range &b.pages[page] {
			if word != b.stamps[page]+uint64(i) {
				return fmt.Sprintf("word %d of the app's page %d is %#x", i, page, word)
			}
		}
	}
	b.stamp(rand.IntN(ballastPages))
	return ""
}
