package fdstate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// maxContentBytes bounds the file data in one State, which is loaded whole at every wake.
	maxContentBytes = 128 << 20
	// maxScanBytes bounds the reading of a file that is mostly zeros.
	maxScanBytes = 1 << 30
	// MaxArgumentBytes bounds each argument of a Call.
	MaxArgumentBytes = 256 << 10
	pageBytes        = 4096
)

// content is a file's bytes, without its pages of zeros.
type content struct {
	_         struct{} `cbor:",toarray"`
	SizeBytes int64
	Extents   []extent
}

type extent struct {
	_      struct{} `cbor:",toarray"`
	Offset int64
	Data   []byte
}

// budget is how many more bytes a State may hold.
type budget int64

func (b *budget) spend(bytes int) error {
	if *b -= budget(bytes); *b < 0 {
		return unsupported("more than %d MiB in /tmp, /dev/shm, deleted files, memfds and System V IPC", maxContentBytes>>20)
	}
	return nil
}

var zeroPage [pageBytes]byte

func isZeros(page []byte) bool { return bytes.Equal(page, zeroPage[:len(page)]) }

// add copies in the bytes at offset. Offsets must ascend.
func (c *content) add(offset int64, data []byte, b *budget) error {
	for len(data) > 0 {
		page := data[:min(len(data), pageBytes)]
		if !isZeros(page) {
			if err := b.spend(len(page)); err != nil {
				return err
			}
			if !c.canExtend(offset) {
				c.Extents = append(c.Extents, extent{Offset: offset})
			}
			last := &c.Extents[len(c.Extents)-1]
			last.Data = append(last.Data, page...)
		}
		offset, data = offset+int64(len(page)), data[len(page):]
	}
	return nil
}

func (c *content) canExtend(offset int64) bool {
	if len(c.Extents) == 0 {
		return false
	}
	last := c.Extents[len(c.Extents)-1]
	return last.Offset+int64(len(last.Data)) == offset && len(last.Data)+pageBytes <= MaxArgumentBytes
}

// readContent reads a whole file, skipping its holes. It moves fd's offset.
func readContent(fd int, sizeBytes int64, b *budget) (content, error) {
	c := content{SizeBytes: sizeBytes}
	if trial := *b; sizeBytes > int64(trial) { // a refusal is to cost the node no memory
		if err := scanFile(fd, sizeBytes, func(_ int64, data []byte) error { return trial.spend(storedBytes(data)) }); err != nil {
			return c, err
		}
	}
	err := scanFile(fd, sizeBytes, func(offset int64, data []byte) error { return c.add(offset, data, b) })
	return c, err
}

// storedBytes is how much of data add would keep.
func storedBytes(data []byte) (count int) {
	for page := range slices.Chunk(data, pageBytes) {
		if !isZeros(page) {
			count += len(page)
		}
	}
	return count
}

// scanFile lends visit each piece of a file that is not a hole, in order.
func scanFile(fd int, sizeBytes int64, visit func(offset int64, data []byte) error) error {
	buffer := make([]byte, min(sizeBytes, 64<<10))
	for offset, scanned := int64(0), 0; offset < sizeBytes; scanned += len(buffer) {
		if scanned > maxScanBytes {
			return unsupported("a temporary or deleted file of more than %d MiB", maxScanBytes>>20)
		}
		start, err := unix.Seek(fd, offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return fmt.Errorf("find data: %w", err)
		}
		n, err := unix.Pread(fd, buffer, start)
		if err != nil {
			return fmt.Errorf("read: %w", err)
		} else if n == 0 {
			break
		}
		if err := visit(start, buffer[:n]); err != nil {
			return err
		}
		offset = start + int64(n)
	}
	return nil
}

// fill writes content into the empty file fd.
func (s *script) fill(fd int, c content) {
	end := int64(0)
	for _, e := range c.Extents {
		s.expect(len(e.Data), "write saved file", unix.SYS_PWRITE64, fd, e.Data, len(e.Data), int(e.Offset))
		end = e.Offset + int64(len(e.Data))
	}
	if end != c.SizeBytes {
		s.call("size saved file", unix.SYS_FTRUNCATE, fd, int(c.SizeBytes))
	}
}
