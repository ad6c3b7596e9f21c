package bundle

import (
	"bufio"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

// A node's archive has each large file of a package in a zstd frame of its own, which is the same in every archive.
// Readers take frames in a row for one stream.
const leastFramedBytes = 16 << 10

// frames compresses a stream that can be cut.
type frames struct {
	*zstd.Encoder
	to io.Writer
}

// cut ends a frame. A nil f does nothing.
func (f *frames) cut() error {
	if f == nil {
		return nil
	}
	err := f.Close()
	f.Reset(f.to)
	return err
}

// frameBytes reads past the next frame and returns its length, or io.EOF if there is none.
func frameBytes(r *bufio.Reader) (total int64, _ error) {
	const blockHeaderBytes, checksumBytes, runOfOneByte = 3, 4, 1
	start, err := r.Peek(zstd.HeaderMaxSize)
	if len(start) == 0 {
		return 0, err
	}
	var header zstd.Header
	if err := header.Decode(start); err != nil || header.Skippable {
		return 0, errors.Join(ErrInvalid, err)
	}
	skip := func(bytes int) error {
		total += int64(bytes)
		if _, err := r.Discard(bytes); err != nil {
			return errors.Join(ErrInvalid, io.ErrUnexpectedEOF)
		}
		return nil
	}
	err = skip(header.HeaderSize)
	for isLast := false; err == nil && !isLast; {
		var word, size int
		if block, _ := r.Peek(blockHeaderBytes); len(block) == blockHeaderBytes {
			word = int(block[0]) | int(block[1])<<8 | int(block[2])<<16
		}
		if isLast, size = word&1 == 1, word>>3; word>>1&3 == runOfOneByte {
			size = 1
		}
		err = skip(blockHeaderBytes + size)
	}
	if err == nil && header.HasCheckSum {
		err = skip(checksumBytes)
	}
	return total, err
}
