package image

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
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

// Read returns the pages of up to count blocks from id on, and at least one.
func (img *Image) Read(ctx context.Context, class pace.Class, id BlockID, count int) (Pages, error) {
	runs := img.placement.from(id)
	if len(runs) == 0 || runs[0].ID > id {
		return Pages{}, fmt.Errorf("%w: block %x is in no layer", ErrUnusable, id)
	}
	r := runs[0].clip(span{id, id + BlockID(min(count, MaxReadPages))})
	file := img.layers[r.Layer]
	blocks, buf, err := img.readBytes(ctx, class, file, int(r.Slot)*blockBytes, int(r.Count)*blockBytes)
	if err != nil {
		return Pages{}, err
	}
	return checkBlocks(buf, blocks, int(r.Count),
		func(i int) BlockID { return id + BlockID(i) },
		func(i int, page []byte) error { return img.heal(ctx, id+BlockID(i), page, file, int(r.Slot)+i) })
}

func (img *Image) readPage(ctx context.Context, class pace.Class, id BlockID, page []byte) error {
	pages, err := img.Read(ctx, class, id, 1)
	if err == nil {
		copy(page, pages.Bytes)
		pages.Release()
	}
	return err
}

// readBytes returns a part of a file, in a borrowed buffer. A failed read is a short one:
// the blocks that it lacks are repaired like damaged ones.
func (img *Image) readBytes(ctx context.Context, class pace.Class, file *os.File, offset, size int) ([]byte, *buffer, error) {
	skip := offset % img.folder.sectorBytes
	aligned := roundUp(skip+size, img.folder.sectorBytes)
	done, err := img.opts.Pace.IO(ctx, class, img.opts.Stack, aligned)
	if err != nil {
		return nil, nil, err
	}
	buf := borrowBuffer(size)
	n, _ := file.ReadAt(buf.bytes[:aligned], int64(offset-skip))
	done()
	img.bytesRead.Add(int64(n))
	return buf.bytes[skip:max(skip, min(n, skip+size))], buf, nil
}

// checkBlocks checks count blocks that lie in buf, and packs their pages together in place.
// repair fills in a page whose block is damaged or missing.
func checkBlocks(buf *buffer, blocks []byte, count int, idOf func(i int) BlockID, repair func(i int, page []byte) error) (Pages, error) {
	pages := Pages{Bytes: blocks[:count*PageSize], buffer: buf}
	for i := range count {
		if end := (i + 1) * blockBytes; end <= len(blocks) && intact(idOf(i), blocks[end-blockBytes:end]) {
			copy(pages.Page(i), blocks[end-blockBytes:])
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
