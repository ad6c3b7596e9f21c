package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// Filler is stored ahead of the frames. A disk writes a sector whole or not at all, so a frame that was torn over filler
// has some left, and one that has none was written whole. Then one sync is enough to tell a torn write from damage.
// A sync that neither grows the file nor fills a hole also needs no commit of the file system's journal.
const (
	minFillerBytes = 32 << 10 // enough for a wake and its first commits
	maxFillerBytes = 1 << 20
	// A frame this large pays for its own syncs, and filler would write it twice.
	bulkFrameBytes = 128 << 10
)

// fillerWord is what the sector at an offset is filled with. Neither a tenant nor a fault can guess it.
func (h header) fillerWord(offset int64) (word [8]byte) {
	binary.LittleEndian.PutUint64(word[:], h.Salt^uint64(offset))
	return word
}

func (h header) appendFiller(buf []byte, from, to int64) []byte {
	buf = slices.Grow(buf, int(max(to-from, 0)))
	for offset := from; offset < to; offset += sectorBytes {
		word, start := h.fillerWord(offset), len(buf)
		for buf = append(buf, word[:]...); len(buf)-start < sectorBytes; {
			buf = append(buf, buf[start:]...)
		}
	}
	return buf
}

// topUp adds to buf the filler that is to follow the frames and the filler so far, if less than half of what is wanted is left.
func (l *Log) topUp(buf *bytes.Buffer, wanted int64) {
	wanted = min(max(wanted, minFillerBytes), maxFillerBytes)
	if l.fillerEnd = max(l.fillerEnd, l.endBytes); l.fillerEnd-l.endBytes < wanted/2 {
		from := l.fillerEnd
		l.fillerEnd = roundUp(l.endBytes+wanted, pageBytes)
		buf.Write(l.header.appendFiller(buf.AvailableBuffer(), from, l.fillerEnd))
	}
}

func roundUp(n, unit int64) int64 { return n + -n&(unit-1) }

// hasFiller looks at both ends of a sector, since a write that fails can stop between them.
func (p *parsed) hasFiller(offset int64) bool {
	sector, word := p.file[offset:][:sectorBytes], p.header.fillerWord(offset)
	return bytes.HasPrefix(sector, word[:]) || bytes.HasSuffix(sector, word[:])
}

// checkTail proves that what follows the last intact frame, and the mark, was promised to nobody.
func (p *parsed) checkTail() error {
	at, filled := p.endBytes, p.header.filledBytes
	switch {
	case at >= filled:
		return nil
	case int64(len(p.file)) < filled:
		return errors.New("its end is cut off")
	case p.hasFiller(at):
		return nil
	}
	size, known := p.frameBytesAt(at)
	if known && at+size > filled { // it was to be marked first
		return nil
	}
	for offset := at; known && offset < at+size; offset += sectorBytes {
		if p.hasFiller(offset) {
			return nil
		}
	}
	return errors.New("its last frame was written whole, and has changed since")
}

// isTailFiller reports whether the file has all the filler that its header counts on.
func (p *parsed) isTailFiller() bool {
	var sector []byte
	for offset := p.endBytes; offset < p.header.filledBytes; offset += sectorBytes {
		if sector = p.header.appendFiller(sector[:0], offset, offset+sectorBytes); !bytes.HasPrefix(p.file[offset:], sector) {
			return false
		}
	}
	return true
}

// WithoutFiller returns a log's file up to the filler at its end.
func WithoutFiller(file []byte) []byte {
	h, err := decodeHeader(file)
	p := parsed{file: file, header: h}
	for err == nil && len(file)%sectorBytes == 0 && len(file) > 0 && p.hasFiller(int64(len(file)-sectorBytes)) {
		file = file[:len(file)-sectorBytes]
	}
	return file
}
