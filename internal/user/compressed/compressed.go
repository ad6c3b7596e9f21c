// Package compressed reads a file however it is compressed.
package compressed

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"
)

// Read removes every layer of compression, which it knows by its first bytes.
func Read(r io.Reader) (_ io.Reader, err error) {
	buffered := bufio.NewReaderSize(r, 256<<10)
	head, err := buffered.Peek(4)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	switch starts := func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }; {
	case starts("\x1f\x8b"):
		r, err = gzip.NewReader(buffered)
	case starts("\x28\xb5\x2f\xfd"):
		r, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1))
	case starts("\xfd7zX"):
		r, err = xz.NewReader(buffered)
	case starts("\x04\x22\x4d\x18"):
		r = lz4.NewReader(buffered)
	case starts("BZh"):
		r = bzip2.NewReader(buffered)
	case starts("PK\x03\x04"):
		err = errors.New("it is a zip archive: unpack it first")
	default:
		return buffered, nil
	}
	if err != nil {
		return nil, err
	}
	return Read(r)
}
