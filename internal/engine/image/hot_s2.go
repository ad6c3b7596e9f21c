package image

import (
	"context"
	"errors"
	"strconv"

	"github.com/klauspost/compress/s2"

	"tidewell/internal/pace"
)

// An older image has one hot file, under its own name. Each piece is a list of blocks, compressed
// with S2, and all of them are in the layers too. Such files are read, but no longer written.

// hotFilesOf returns the hot files of the image with that name.
func (p *hotPlacement) hotFilesOf(image string) []hotFile {
	if len(p.s2Ends) == 0 {
		return p.hotFiles
	}
	name, _ := strconv.ParseUint(image, 16, 64)
	return []hotFile{{Name: name, Bytes: p.s2Ends[len(p.s2Ends)-1]}}
}

func (p *hotPlacement) checkS2() error {
	var end uint64
	for _, next := range p.s2Ends {
		if next <= end || next-end > maxPieceBytes || len(p.hotFiles) > 0 {
			return errors.New("a piece of the hot file has an impossible size")
		}
		end = next
	}
	return nil
}

// unpackS2 is unpackRecords for a piece of such a file.
func (img *Image) unpackS2(ctx context.Context, class pace.Class, piece int, into *Pages) (damaged []int, err error) {
	ids, ends, start := img.hot.pieces[piece], img.placement.s2Ends, 0
	if piece > 0 {
		start = int(ends[piece-1])
	}
	packed, stored, err := img.readBytes(ctx, class, img.hot.files[0], start, int(ends[piece])-start)
	if err != nil {
		return nil, err
	}
	defer stored.release()
	into.reserve(len(ids))
	var blocks []byte
	if size, err := s2.DecodedLen(packed); err == nil && size == len(ids)*blockBytes {
		blocks, _ = s2.Decode(into.buffer.bytes, packed) // it has slack for the checksums
	}
	for i, id := range ids {
		if block := blockAt(blocks, i); intact(id, block) {
			copy(into.Page(i), block)
		} else {
			damaged = append(damaged, i)
		}
	}
	return damaged, nil
}
