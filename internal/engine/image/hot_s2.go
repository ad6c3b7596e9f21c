package image

import (
	"context"
	"errors"
	"slices"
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

// readS2 is readRecords for a piece of such a file. A block is a record too.
func (img *Image) readS2(ctx context.Context, class pace.Class, piece int) (stored, error) {
	count, ends, start := len(img.hot.pieces[piece]), img.placement.s2Ends, 0
	if piece > 0 {
		start = int(ends[piece-1])
	}
	packed, read, err := img.readBytes(ctx, class, img.hot.files[0], start, int(ends[piece])-start)
	if err != nil {
		return stored{}, err
	}
	defer read.release()
	buf := borrowBuffer(count * blockBytes)
	blocks := buf.bytes[:count*blockBytes]
	if size, err := s2.DecodedLen(packed); err == nil && size == len(blocks) {
		_, _ = s2.Decode(blocks, packed) // each block is checked later
	}
	return stored{slices.Collect(slices.Chunk(blocks, blockBytes)), []*buffer{buf}}, nil
}
