package image

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell/internal/pace"
)

const (
	// PageSize is the size of a page in bytes.
	PageSize = 4096
	// MaxReadPages is the most that one Read or ReadHot returns.
	MaxReadPages = 128

	blockBytes   = PageSize + 8
	fetchTimeout = 3 * time.Second
)

// BlockID names one version of one page, in every copy of an image. It is never 0.
type BlockID uint64

const maxBlockID = 1 << 63

func validBlocks(id BlockID, count uint32) bool { return id != 0 && id < maxBlockID && count != 0 }

func checksum(id BlockID, page []byte) (sum [8]byte) {
	binary.LittleEndian.PutUint64(sum[:], xxh3.Hash(page)^uint64(id))
	return sum
}

func intact(id BlockID, block []byte) bool {
	return len(block) == blockBytes && checksum(id, block[:PageSize]) == [8]byte(block[PageSize:])
}

// Pages is checked page content, in a borrowed buffer.
type Pages struct {
	Bytes  []byte
	buffer *buffer
}

// Count returns the number of pages.
func (p Pages) Count() int { return len(p.Bytes) / PageSize }

// Page returns the page with that index.
func (p Pages) Page(i int) []byte { return p.Bytes[i*PageSize : (i+1)*PageSize] }

// CapacityPages returns how much memory the buffer takes.
func (p Pages) CapacityPages() int { return len(p.buffer.bytes) / PageSize }

// Release gives the buffer back.
func (p Pages) Release() { p.buffer.release() }

type buffer struct {
	bytes []byte
	pool  *sync.Pool
}

// buffers has a pool for each power of two up to MaxReadPages.
var buffers [8]sync.Pool

// borrowBuffer returns room for that many blocks at any alignment.
func borrowBuffer(blocks int) *buffer {
	class := bits.Len(uint(max(blocks, 1) - 1))
	pool, size := &buffers[class], 1<<class
	if b, ok := pool.Get().(*buffer); ok {
		return b
	}
	return &buffer{bytes: alignedBytes((size + 3) * PageSize), pool: pool}
}

func (b *buffer) release() { b.pool.Put(b) }

// Read returns the pages of up to count blocks from id on, and at least one.
func (img *Image) Read(ctx context.Context, class pace.Class, id BlockID, count int) (Pages, error) {
	runs := img.placement.from(id)
	if len(runs) == 0 || runs[0].ID > id {
		return Pages{}, fmt.Errorf("%w: block %x is in no layer", ErrUnusable, id)
	}
	r := runs[0].clip(span{id, id + BlockID(min(count, MaxReadPages))})
	file := img.layers[r.Layer]
	return img.readSlots(ctx, class, file, int(r.Slot), int(r.Count),
		func(i int) BlockID { return id + BlockID(i) },
		func(i int, page []byte) error { return img.heal(ctx, id+BlockID(i), page, file, int(r.Slot)+i) })
}

// ReadHot returns up to MaxReadPages of the hot file's pages, counted in the order of HotPages.
func (img *Image) ReadHot(ctx context.Context, class pace.Class, first, count int) (Pages, error) {
	ids := img.hotIDs[first : first+count]
	return img.readSlots(ctx, class, img.hot, first, count,
		func(i int) BlockID { return ids[i] },
		func(i int, page []byte) error { return img.readPage(ctx, class, ids[i], page) })
}

func (img *Image) readPage(ctx context.Context, class pace.Class, id BlockID, page []byte) error {
	pages, err := img.Read(ctx, class, id, 1)
	if err == nil {
		copy(page, pages.Bytes)
		pages.Release()
	}
	return err
}

// readSlots reads blocks, checks them, and packs their pages together. repair fills in a bad one.
func (img *Image) readSlots(ctx context.Context, class pace.Class, file *os.File, slot, count int,
	idOf func(i int) BlockID, repair func(i int, page []byte) error) (Pages, error) {
	sector := img.folder.sectorBytes
	start := slot * blockBytes / sector * sector
	size := roundUp((slot+count)*blockBytes, sector) - start
	done, err := img.opts.Pace.IO(ctx, class, img.opts.Stack, size)
	if err != nil {
		return Pages{}, err
	}
	buf := borrowBuffer(count)
	// A failed read is a short one: the blocks that it lacks are repaired like damaged ones.
	n, _ := file.ReadAt(buf.bytes[:size], int64(start))
	done()
	img.bytesRead.Add(int64(n))

	skip := slot*blockBytes - start
	pages := Pages{Bytes: buf.bytes[skip : skip+count*PageSize], buffer: buf}
	for i := range count {
		at := skip + i*blockBytes
		if block := buf.bytes[at : at+blockBytes]; at+blockBytes <= n && intact(idOf(i), block) {
			copy(pages.Page(i), block)
		} else if err := repair(i, pages.Page(i)); err != nil {
			pages.Release()
			return Pages{}, err
		}
	}
	return pages, nil
}

// heal fetches a block from another copy of the image, and tries to mend this one.
func (img *Image) heal(ctx context.Context, id BlockID, page []byte, file *os.File, slot int) error {
	damaged := fmt.Errorf("%w: block %d of %s is damaged", ErrUnusable, slot, file.Name())
	if img.opts.FetchBlock == nil {
		return damaged
	}
	fetchCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	block, err := img.opts.FetchBlock(fetchCtx, img.ref, id)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return fmt.Errorf("%w, and no other copy came: %s", damaged, err.Error())
	case !intact(id, block):
		return fmt.Errorf("%w, and so is the other copy", damaged)
	}
	copy(page, block)
	if f, err := os.OpenFile(file.Name(), os.O_WRONLY, 0); err == nil {
		_, _ = f.WriteAt(block, int64(slot)*blockBytes) // if it fails, the next read fetches again
		f.Close()
	}
	return nil
}

// ReadBlock returns one checked block, for another node's FetchBlock.
func ReadBlock(ctx context.Context, dir string, ref Ref, id BlockID) ([]byte, error) {
	img, err := Open(dir, ref, Options{})
	if err != nil {
		return nil, err
	}
	defer img.Close()
	page := make([]byte, PageSize, blockBytes)
	if err := img.readPage(ctx, pace.Fault, id, page); err != nil {
		return nil, err
	}
	sum := checksum(id, page)
	return append(page, sum[:]...), nil
}

// eachPage reads the blocks of s in order.
func (img *Image) eachPage(ctx context.Context, class pace.Class, s span, use func(id BlockID, page []byte) error) error {
	for id := s.Start; id < s.End; {
		pages, err := img.Read(ctx, class, id, int(min(s.End-id, MaxReadPages)))
		if err != nil {
			return err
		}
		for i := 0; i < pages.Count() && err == nil; i++ {
			err = use(id, pages.Page(i))
			id++
		}
		pages.Release()
		if err != nil {
			return err
		}
	}
	return nil
}
