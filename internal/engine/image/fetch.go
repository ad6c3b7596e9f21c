package image

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewell/internal/pace"
)

// FetchTimeout is how long another copy of a damaged block is waited for.
const FetchTimeout = 3 * time.Second

// ErrUnanswered, from Options.FetchBlock, means that a node which may have the block could not be asked. A read passes it on.
var ErrUnanswered = errors.New("a replica is out of reach")

// fetch gets a block that is damaged in the file from another copy of the image.
func (img *Image) fetch(ctx context.Context, id BlockID, file *os.File) ([]byte, error) {
	damaged := fmt.Errorf("%w: block %x of %s is damaged", ErrUnusable, id, file.Name())
	if img.opts.FetchBlock == nil {
		return nil, damaged
	}
	fetchCtx, cancel := context.WithTimeout(ctx, FetchTimeout)
	defer cancel()
	block, err := img.opts.FetchBlock(fetchCtx, img.ref, id)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, ErrUnanswered):
		return nil, fmt.Errorf("%w, and no other copy came: %w", damaged, ErrUnanswered)
	case err != nil:
		return nil, fmt.Errorf("%w, and no other copy came: %s", damaged, err.Error())
	case !intact(id, block):
		return nil, fmt.Errorf("%w, and so is the other copy", damaged)
	}
	return block, nil
}

// ReadBlock returns one checked block, for another node's FetchBlock. A block is the same in each
// image that has it, so an earlier one will do if the asker's has not arrived yet.
func ReadBlock(ctx context.Context, dir string, ref Ref, id BlockID) ([]byte, error) {
	block, failure := readBlockOf(ctx, dir, ref, id)
	if failure == nil {
		return block, nil
	}
	listing, err := List(dir)
	for _, name := range listing.Names() {
		if name == ref.Name {
			continue
		} else if m, err := readManifest(filepath.Join(dir, name+manifestSuffix)); err != nil {
			continue
		} else if block, err := readBlockOf(ctx, dir, Ref{Name: name, Digest: digest(m.content)}, id); err == nil {
			return block, nil
		}
	}
	return nil, errors.Join(failure, err)
}

func readBlockOf(ctx context.Context, dir string, ref Ref, id BlockID) ([]byte, error) {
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
