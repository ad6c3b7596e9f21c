// Package wal stores one replica's Raft log in one file.
//
//	0     header  "TWLG", version u16, length u16, checksum u64, CBOR, end of the filler u64
//	512   the header again
//	1024  slots that earlier releases filled; see echo.go
//	61440 frame   length u32, checksum u64, checksum of those two u32, CBOR of state and entries,
//	              CBOR of the reigns that begin in it, zeros up to a whole sector
//	      frame   ...
//	      filler
//	      frames of an earlier use of the file
//
// The first frame is a whole log. Each later one is one group commit, and
// replaces the entries after its base. A frame's checksums (XXH3) are seeded with
// the one before it, and the first with the header's random salt, so nothing
// left over in the file can pass for a frame. Integers are little-endian.
//
// The log ends at the first frame that fails its checksum. That is damage, and no torn
// write, if the header's mark says that the file was synced further, or if the frame lies
// where the header says that there was filler, and has none left. A frame is acknowledged
// only once one of the two would hold after a power loss.
//
// Up to version 3 there is no filler in the header, and a frame has neither zeros nor a
// second checksum. Version 2 has no reigns, and the frames of version 1 begin at 4096.
package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
)

const (
	magic   = "TWLG"
	version = 4

	sectorBytes, pageBytes = 512, 4096

	headerBytes       = sectorBytes // so that each copy is written whole or not at all
	headerPrefixBytes = 16
	firstFrameOffset  = wideSlotsOffset + 2*wideSlotBytes
	framePrefixBytes  = 16
	shortPrefixBytes  = 12 // up to version 3
)

// ErrDamaged marks a log that has lost something it had synced.
var ErrDamaged = errors.New("log is damaged")

// ErrUnreadable marks a log that the disk failed to read. Another try may succeed.
var ErrUnreadable = errors.New("log is unreadable")

type header struct {
	_    struct{} `cbor:",toarray"`
	Salt uint64
	// SyncedBytes is zero until the file's name is durable too.
	SyncedBytes int64
	// Members tells a replica whom to ask when the frames are lost.
	Members Members

	version uint16 // a file keeps its own until it is rewritten
	// filledBytes is how far filler was synced before any frame beyond the mark was written over it.
	filledBytes int64
}

func (h header) usesFiller() bool { return h.version >= 4 }

func (h header) prefixBytes() int64 {
	if h.usesFiller() {
		return framePrefixBytes
	}
	return shortPrefixBytes
}

// frameBytes returns the size of a frame with a body of that length.
func (h header) frameBytes(length int64) int64 {
	if h.usesFiller() {
		return roundUp(framePrefixBytes+length, sectorBytes)
	}
	return shortPrefixBytes + length
}

// encode returns both copies.
func (h header) encode() ([]byte, error) {
	body, err := cbor.Marshal(h)
	if err != nil {
		return nil, err
	}
	if h.usesFiller() {
		body = binary.LittleEndian.AppendUint64(body, uint64(h.filledBytes))
	}
	if len(body) > headerBytes-headerPrefixBytes {
		return nil, fmt.Errorf("header of %d bytes is too long", len(body))
	}
	data := make([]byte, 2*headerBytes)
	copy(data, magic)
	binary.LittleEndian.PutUint16(data[4:], h.version)
	binary.LittleEndian.PutUint16(data[6:], uint16(len(body)))
	binary.LittleEndian.PutUint64(data[8:], xxh3.HashSeed(body, uint64(h.version)))
	copy(data[headerPrefixBytes:], body)
	copy(data[headerBytes:], data[:headerBytes])
	return data, nil
}

// decodeHeader returns the newer of the intact copies.
func decodeHeader(file []byte) (best header, err error) {
	err = fmt.Errorf("%w: no intact header", ErrDamaged)
	for offset := 0; offset <= headerBytes && offset+headerBytes <= len(file); offset += headerBytes {
		data := file[offset : offset+headerBytes]
		stored, length := binary.LittleEndian.Uint16(data[4:]), int(binary.LittleEndian.Uint16(data[6:]))
		if string(data[:4]) != magic || length > headerBytes-headerPrefixBytes {
			continue
		}
		body := data[headerPrefixBytes:][:length]
		if xxh3.HashSeed(body, uint64(stored)) != binary.LittleEndian.Uint64(data[8:]) {
			continue
		}
		if stored > version {
			return header{}, fmt.Errorf("log has format %d and this build reads %d: run the newer build", stored, version)
		}
		h := header{version: stored}
		if at := len(body) - 8; h.usesFiller() && at >= 0 {
			body, h.filledBytes = body[:at], max(int64(binary.LittleEndian.Uint64(body[at:])), 0)&^(sectorBytes-1)
		}
		if cbor.Unmarshal(body, &h) == nil && (err != nil || h.SyncedBytes > best.SyncedBytes) {
			best, err = h, nil
		}
	}
	return best, err
}

// appendFrame adds a frame to buf, and returns its checksum.
func (h header) appendFrame(buf *bytes.Buffer, seed uint64, c *Contents) (uint64, error) {
	start := buf.Len()
	buf.Write(make([]byte, h.prefixBytes()))
	if err := c.Encode(buf); err != nil {
		return 0, err
	}
	length := int64(buf.Len()-start) - h.prefixBytes()
	if length > math.MaxUint32 {
		return 0, fmt.Errorf("frame of %d bytes is too long", length)
	}
	buf.Write(make([]byte, h.frameBytes(length)-h.prefixBytes()-length))
	frame := buf.Bytes()[start:]
	sum := xxh3.HashSeed(frame[h.prefixBytes():], seed)
	binary.LittleEndian.PutUint32(frame, uint32(length))
	binary.LittleEndian.PutUint64(frame[4:], sum)
	if h.usesFiller() {
		binary.LittleEndian.PutUint32(frame[shortPrefixBytes:], prefixSum(frame, seed))
	}
	return sum, nil
}

func prefixSum(frame []byte, seed uint64) uint32 {
	return uint32(xxh3.HashSeed(frame[:shortPrefixBytes], seed))
}

// parsed is a file's content, and where it leaves off.
type parsed struct {
	Contents
	file     []byte // with the echoes that were needed put back
	header   header
	frames   int
	endBytes int64
	lastSum  uint64
}

// parse reads a file, and may change it. With ErrDamaged it still returns the header's members, if it can.
func parse(file []byte) (p parsed, err error) {
	if p.header, err = decodeHeader(file); err != nil {
		return p, err
	}
	p.file = file
	if err := p.readFrames(); err != nil {
		return parsed{Contents: Contents{State: State{Members: p.header.Members}}}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return p, nil
}

// frameBytesAt returns the size of the next frame, if its prefix is at that offset.
func (p *parsed) frameBytesAt(offset int64) (size int64, known bool) {
	if offset > int64(len(p.file))-p.header.prefixBytes() {
		return 0, false
	}
	prefix := p.file[offset:]
	length := int64(binary.LittleEndian.Uint32(prefix))
	known = length > 0 && (!p.header.usesFiller() || binary.LittleEndian.Uint32(prefix[shortPrefixBytes:]) == prefixSum(prefix, p.lastSum))
	return p.header.frameBytes(length), known
}

// frameAt returns the frame at an offset, if that is the intact next one.
func (p *parsed) frameAt(offset int64) []byte {
	size, known := p.frameBytesAt(offset)
	if !known || offset+size > int64(len(p.file)) {
		return nil
	}
	frame := p.file[offset:][:size]
	if xxh3.HashSeed(frame[p.header.prefixBytes():], p.lastSum) != binary.LittleEndian.Uint64(frame[4:]) {
		return nil
	}
	return frame
}

func (p *parsed) nextFrame() []byte {
	frame := p.frameAt(p.endBytes)
	if frame == nil && p.frames > 0 && p.endBytes >= p.header.SyncedBytes && p.restoreEcho() {
		return p.frameAt(p.endBytes)
	}
	return frame
}

func (p *parsed) readFrames() error {
	p.endBytes, p.lastSum = p.header.framesOffset(), p.header.Salt
	for frame := p.nextFrame(); frame != nil; frame = p.nextFrame() {
		part, err := Decode(frame[p.header.prefixBytes():][:binary.LittleEndian.Uint32(frame)])
		if err != nil {
			return err
		}
		if p.frames++; p.frames == 1 {
			p.Contents = part
		} else if err := p.extend(part); err != nil {
			return err
		}
		p.endBytes, p.lastSum = p.endBytes+int64(len(frame)), binary.LittleEndian.Uint64(frame[4:])
	}
	if p.frames == 0 || p.endBytes < p.header.SyncedBytes {
		return fmt.Errorf("intact to byte %d, but synced to byte %d", p.endBytes, p.header.SyncedBytes)
	}
	if err := p.checkTail(); err != nil {
		return fmt.Errorf("intact to byte %d, but %w", p.endBytes, err)
	}
	return p.Validate()
}
