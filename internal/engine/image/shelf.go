package image

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

const (
	// WindowPages is how many blocks Shelve reads. A disk takes about twice as long for them as for one.
	WindowPages = 64

	// The shelf takes at most maxShelfBytes, and that share of the machine's memory.
	maxShelfBytes, shelfShare = 256 << 20, 64
	shelfLife                 = 10 * time.Second
)

// window is a stretch of a layer that was read on a guess. Its blocks are
// checked and copied only when asked for, so a wrong guess costs no processor time.
type window struct {
	image  *Image
	first  position
	count  int
	readAt time.Time
	read   chan struct{} // closed once blocks is set

	// Guarded by the shelf's lock:
	blocks []byte // nil again once it is off the shelf
	buffer *buffer
	place  *list.Element
}

// windowShelf keeps the latest windows of all the node's images.
type windowShelf struct {
	slab slab

	mu      sync.Mutex // guards the fields below, and Image.windows
	windows list.List  // those that have been read, oldest first
	sweep   *time.Timer
}

var nodeShelf = windowShelf{slab: slab{bytes: shelfBytes(), bufferPages: WindowPages}}

func shelfBytes() int {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad pointer
	return min(int(machine.Totalram)*int(machine.Unit)/shelfShare, maxShelfBytes)
}

// Shelve reads a window into memory, in one request, for later calls of Read and Shelved. It begins
// that many blocks before the given one. It is a hint: nothing happens if that fails,
// the block is shelved, or the node is short of memory.
func (img *Image) Shelve(ctx context.Context, class pace.Class, id BlockID, before int) {
	at, err := img.locate(id)
	if err != nil || img.opts.Pace.Shortfall() > 0 {
		return
	}
	start := int(at.slot) - before
	first, end := max(start, 0), min(start+WindowPages, int(img.placement.layers[at.layer].Slots))
	offset, size := first*blockBytes, (end-first)*blockBytes
	done, err := img.awaitTurn(ctx, class, offset, size)
	if err != nil {
		return
	}
	defer done()
	// Only now can it be found, so that a fault never waits in a slower class's queue.
	w := &window{image: img, first: position{at.layer, uint16(first)}, count: end - first, read: make(chan struct{})}
	if img.shelf.begin(w, at) {
		img.shelf.finish(w, img.readInto(w.buffer, img.layers[at.layer], offset, size))
	}
}

// Shelved copies a block's page from the shelf, if it is there and intact. It waits for a read that is under way.
func (img *Image) Shelved(id BlockID, page []byte) bool { return img.fromShelf(id, page, true) }

// ShelvedAlready is Shelved without the wait.
func (img *Image) ShelvedAlready(id BlockID, page []byte) bool { return img.fromShelf(id, page, false) }

func (img *Image) fromShelf(id BlockID, page []byte, patient bool) bool {
	at, err := img.locate(id)
	if err != nil {
		return false
	}
	w := img.shelf.find(img, at)
	return w != nil && (patient || wait.Closed(w.read)) && w.copyOut(id, at, page)
}

func (w *window) copyOut(id BlockID, at position, page []byte) bool {
	<-w.read
	w.image.shelf.mu.Lock()
	block := blockAt(w.blocks, int(at.slot-w.first.slot))
	if block == nil {
		w.image.shelf.mu.Unlock()
		return false
	}
	copy(page, block[:PageSize])
	sum := [8]byte(block[PageSize:])
	w.image.shelf.mu.Unlock()
	return checksum(id, page[:PageSize]) == sum
}

func (p position) row() position { return position{p.layer, p.slot / WindowPages} }

func (w *window) rows() []position {
	return slices.Compact([]position{w.first.row(), position{w.first.layer, w.first.slot + uint16(w.count-1)}.row()})
}

func (s *windowShelf) find(img *Image, at position) *window {
	s.mu.Lock()
	defer s.mu.Unlock()
	return img.windowAt(at)
}

// windowAt needs the shelf's lock.
func (img *Image) windowAt(at position) *window {
	for _, w := range img.windows[at.row()] {
		if at.slot >= w.first.slot && int(at.slot-w.first.slot) < w.count {
			return w
		}
	}
	return nil
}

// begin gives w a buffer, the oldest window's if need be, unless another window has the block that it is for.
func (s *windowShelf) begin(w *window, at position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	img := w.image
	if img.windowAt(at) != nil {
		return false
	}
	if w.buffer = s.slab.borrow(); w.buffer == nil && s.windows.Len() > 0 {
		s.remove(s.windows.Front().Value.(*window))
		w.buffer = s.slab.borrow()
	}
	if w.buffer == nil {
		return false
	}
	if img.windows == nil {
		img.windows = map[position][]*window{}
	}
	for _, row := range w.rows() {
		img.windows[row] = append(img.windows[row], w)
	}
	return true
}

func (s *windowShelf) finish(w *window, blocks []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.blocks, w.readAt, w.place = blocks, time.Now(), s.windows.PushBack(w)
	close(w.read)
	if s.sweep == nil {
		s.sweep = time.AfterFunc(shelfLife, s.removeOld)
	}
}

// remove needs s.mu.
func (s *windowShelf) remove(w *window) {
	for _, row := range w.rows() {
		if rest := slices.DeleteFunc(w.image.windows[row], func(other *window) bool { return other == w }); len(rest) > 0 {
			w.image.windows[row] = rest
		} else {
			delete(w.image.windows, row)
		}
	}
	s.windows.Remove(w.place)
	w.blocks = nil
	w.buffer.release()
}

func (s *windowShelf) removeOld() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.windows.Len() > 0 {
		w := s.windows.Front().Value.(*window)
		if time.Since(w.readAt) < shelfLife {
			s.sweep.Reset(shelfLife)
			return
		}
		s.remove(w)
	}
	s.sweep = nil
}

// clear removes the windows of an image that no read is running on.
func (s *windowShelf) clear(img *Image) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for row := range img.windows {
		for len(img.windows[row]) > 0 {
			s.remove(img.windows[row][0])
		}
	}
}
