package image

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"tidewell/internal/pace"
)

const (
	// ExpectFor is how long an image that was read early waits to be opened: a handshake on a poor network.
	ExpectFor = 2 * time.Second
	// earlyPieces hold the working set of most parts, and at most mostExpected images have theirs in memory.
	earlyPieces, mostExpected = 16, 24
)

var (
	expected     sync.Map // an image's path to its *Image
	expectedRoom = make(chan struct{}, mostExpected)
)

// early is the start of a working set, read before anyone asked for it.
type early struct {
	pieces []chan Piece // each gets its piece, unless that cannot be read, and is then closed
	stop   context.CancelFunc
}

// Expect opens an image and begins to read its working set, for an Open that is likely to follow.
// It changes nothing on the disk, and leaves every error for that Open to meet.
func Expect(dir string, ref Ref, opts Options) {
	select {
	case expectedRoom <- struct{}{}:
	default:
		return
	}
	img, err := Open(dir, ref, opts)
	if err != nil {
		<-expectedRoom
		return
	}
	img.readEarly()
	path := filepath.Join(dir, ref.Name)
	if _, other := expected.LoadOrStore(path, img); other {
		img.Close()
		<-expectedRoom
		return
	}
	time.AfterFunc(ExpectFor, func() {
		if expected.CompareAndDelete(path, img) {
			img.Close()
			<-expectedRoom
		}
	})
}

// takeExpected returns nil unless the image is expected.
func takeExpected(dir string, ref Ref, opts Options) *Image {
	parked, ok := expected.LoadAndDelete(filepath.Join(dir, ref.Name))
	if !ok {
		return nil
	}
	<-expectedRoom
	img := parked.(*Image)
	if img.ref != ref || img.opts.Pace != opts.Pace || img.opts.Stack != opts.Stack {
		img.Close()
		return nil
	}
	img.opts.FetchBlock = opts.FetchBlock
	return img
}

func (img *Image) readEarly() {
	if img.early.stop != nil {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	pieces := make([]chan Piece, min(len(img.hot.pieces), earlyPieces))
	for i := range pieces {
		pieces[i] = make(chan Piece, 1)
	}
	img.early = early{pieces, stop}
	for i, read := range pieces {
		go func() {
			defer close(read)
			if piece, err := img.readPiece(ctx, pace.WorkingSet, i); err == nil {
				read <- piece
			}
		}()
	}
}

// take waits for a piece that is being read early. Each can be taken once.
func (e early) take(index int) (piece Piece, ok bool) {
	if index < len(e.pieces) {
		piece, ok = <-e.pieces[index]
	}
	return piece, ok
}

func (e early) release() {
	for index := range e.pieces {
		e.stop()
		if piece, ok := e.take(index); ok {
			piece.Release()
		}
	}
}
