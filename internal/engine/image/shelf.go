package image

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

const (
	// WindowPages is the most that Shelve reads. A disk takes about half as long again for them as for one.
	WindowPages = 64

	// The shelf takes so much for each processor, up to maxShelfBytes and that share of the machine's memory.
	shelfBytesPerCPU, maxShelfBytes, shelfShare = 24 << 20, 256 << 20, 32
	// A window stays for shelfLife, but from shelfTurn on gives its memory to a new one: untouched memory is dear.
	shelfLife, shelfTurn = 10 * time.Second, time.Second
)

// window is a stretch of a layer that was read on a guess. Its blocks are
// checked and copied only when asked for, so a wrong guess costs little processor time.
type window struct {
	image      *Image
	first, end position // within one row
	readAt     time.Time
	read       chan struct{} // closed once blocks is set

	// Guarded by the shelf's lock:
	blocks []byte // nil again once it is off the shelf
	buffer *buffer
	place  *list.Element
}

// windowShelf keeps the latest windows of all the node's images.
type windowShelf struct {
	slab slab

	mu      sync.RWMutex // guards the fields below, and Image.windows
	windows list.List    // those that have been read, oldest first
	sweep   *time.Timer
}

var nodeShelf = windowShelf{slab: slab{bytes: shelfBytes()}}

func shelfBytes() int {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad pointer
	return min(int(machine.Totalram)*int(machine.Unit)/shelfShare, runtime.NumCPU()*shelfBytesPerCPU, maxShelfBytes)
}

// Shelve reads the blocks at the positions [start, end) into memory, in one request, for later calls of Read and
// Shelved. They must lie in one row of WindowPages. It is a hint: nothing happens if that fails, or they are shelved.
func (img *Image) Shelve(ctx context.Context, class pace.Class, start, end int) {
	w := &window{image: img, first: position(start), read: make(chan struct{})}
	layer := w.first.layer()
	if layer >= len(img.layers) {
		return
	}
	w.end = position(min(end, layer*layerSlots+int(img.placement.layers[layer].Slots)))
	if w.first >= w.end || img.shelf.find(img, w.first).covers(w) {
		return
	}
	x := &img.placement.indexes[layer]
	offset := x.offsetOf(w.first.slot())
	size := x.offsetOf(w.first.slot()+int(w.end-w.first)) - offset
	done, err := img.awaitTurn(ctx, class, offset, size)
	if err != nil {
		return
	}
	defer done()
	// Only now can it be found, so that a fault never waits in a slower class's queue.
	if img.shelf.begin(w) {
		img.shelf.finish(w, img.readInto(w.buffer, img.layers[layer], offset, size))
	}
}

// IsShelved reports whether the block at a position is on the shelf, or on its way there.
func (img *Image) IsShelved(at int) bool { return img.shelf.find(img, position(at)) != nil }

// Shelved copies a block's page from the shelf, if it is there and intact. It waits for a read that is under way.
func (img *Image) Shelved(id BlockID, page []byte) bool { return img.fromShelf(id, page, true) }

// ShelvedAlready is Shelved without the wait.
func (img *Image) ShelvedAlready(id BlockID, page []byte) bool { return img.fromShelf(id, page, false) }

func (img *Image) fromShelf(id BlockID, page []byte, patient bool) bool {
	at, inLayer := img.placement.locate(id)
	if !inLayer {
		return false
	}
	w := img.shelf.find(img, at)
	if w == nil || !patient && !wait.Closed(w.read) || !w.copyOut(id, at, page) {
		return false
	}
	img.given.note([]BlockID{id}, page)
	return true
}

func (w *window) copyOut(id BlockID, at position, page []byte) bool {
	<-w.read
	w.image.shelf.mu.RLock()
	defer w.image.shelf.mu.RUnlock()
	p := packers.Get().(*packer)
	defer packers.Put(p)
	start, _ := w.image.placement.placeOf(w.first)
	offset, size := w.image.placement.placeOf(at)
	return p.unpack(page[:PageSize], id, recordIn(w.blocks, offset-start, size))
}

// covers takes nil for no window.
func (w *window) covers(other *window) bool {
	return w != nil && w.first <= other.first && other.end <= w.end
}

func (p position) row() int { return int(p) / WindowPages }

func (s *windowShelf) find(img *Image, at position) *window {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w := img.windows[at.row()]; w != nil && w.first <= at && at < w.end {
		return w
	}
	return nil
}

// begin gives w a buffer, and the place of its row's window. It refuses if that one is being read, or has all of w.
func (s *windowShelf) begin(w *window) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	img := w.image
	if old := img.windows[w.first.row()]; old != nil && (old.place == nil || old.covers(w)) {
		return false
	} else if old != nil {
		s.remove(old)
	} else if oldest := s.oldest(); oldest != nil && time.Since(oldest.readAt) > shelfTurn {
		s.remove(oldest)
	}
	size := int(w.end-w.first) * blockBytes
	for w.buffer = s.slab.borrow(size); w.buffer == nil && s.windows.Len() > 0; w.buffer = s.slab.borrow(size) {
		s.remove(s.oldest())
	}
	if w.buffer == nil {
		return false
	}
	if img.windows == nil {
		img.windows = map[int]*window{}
	}
	img.windows[w.first.row()] = w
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

// oldest needs s.mu. It returns nil if the shelf is empty.
func (s *windowShelf) oldest() *window {
	if s.windows.Len() == 0 {
		return nil
	}
	return s.windows.Front().Value.(*window)
}

// remove needs s.mu.
func (s *windowShelf) remove(w *window) {
	delete(w.image.windows, w.first.row())
	s.windows.Remove(w.place)
	w.blocks = nil
	w.buffer.release()
}

func (s *windowShelf) removeOld() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := s.oldest(); w != nil; w = s.oldest() {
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
	for _, w := range img.windows {
		s.remove(w)
	}
}
