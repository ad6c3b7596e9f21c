package image

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tidewell/internal/pace"
)

// streamTag and the length in bytes are the Meta of an image that holds a stream.
const streamTag = "stream"

// WriteStream stores the bytes of r as an image, so that they are checked, pruned and copied like one.
func WriteStream(ctx context.Context, dir string, r io.Reader, opts Options) (Ref, error) {
	w, err := NewWriter(ctx, dir, nil, opts)
	if err != nil {
		return Ref{}, err
	}
	defer w.Close()
	source, page := bufio.NewReaderSize(r, writeBytes), make([]byte, PageSize)
	var m Memory
	var size uint64
	for {
		if _, err := source.Peek(1); errors.Is(err, io.EOF) {
			return w.Commit(Content{Meta: binary.LittleEndian.AppendUint64([]byte(streamTag), size), Memories: []Memory{m}})
		} else if err != nil {
			return Ref{}, fmt.Errorf("read stream: %w", err)
		}
		content, err := source.Peek(PageSize)
		if err != nil && !errors.Is(err, io.EOF) {
			return Ref{}, fmt.Errorf("read stream: %w", err)
		}
		n := copy(page, content)
		clear(page[n:])
		id, err := w.Append(page)
		if err != nil {
			return Ref{}, fmt.Errorf("write image: %w", err)
		}
		m.Add(uint64(m.Pages()), id, 1)
		size += uint64(n)
		_, _ = source.Discard(n) // they are buffered
	}
}

// ReadStream writes what WriteStream stored to w. After an error, w has only a part.
func ReadStream(ctx context.Context, dir string, ref Ref, w io.Writer, opts Options) error {
	img, err := Open(dir, ref, opts)
	if err != nil {
		return err
	}
	defer img.Close()
	if len(img.Meta) != len(streamTag)+8 || string(img.Meta[:len(streamTag)]) != streamTag || len(img.Memories) != 1 {
		return fmt.Errorf("%w: it does not hold a stream", ErrUnusable)
	}
	left := binary.LittleEndian.Uint64(img.Meta[len(streamTag):])
	out := bufio.NewWriterSize(w, writeBytes)
	err = img.eachPage(ctx, pace.ColdStart, img.liveBlocks(), func(_ BlockID, page []byte) error { // IDs rise with the offset
		n, err := out.Write(page[:min(left, PageSize)])
		left -= uint64(n)
		return err
	})
	if err != nil {
		return err
	}
	return out.Flush()
}
