// Package wal stores one replica's Raft log in one file.
//
//	0     header  "TWLG", version u16, length u16, checksum u64, CBOR
//	512   the header again
//	1024  two narrow slots, each for the echo of a recent frame
//	4096  two wide slots
//	61440 frame   length u32, checksum u64, CBOR of state and entries, CBOR of the reigns that begin in it
//	      frame   ...
//	      zeros, or frames of an earlier use of the file
//
// The first frame is a whole log. Each later one is one group commit, and
// replaces the entries after its base. A frame's checksum (XXH3) is seeded with
// the one before it, and the first with the header's random salt, so nothing
// left over in the file can pass for a frame. Integers are little-endian.
//
// The log ends at the first frame that fails its checksum. To tell a torn write
// from damage, the header says how far the file has been synced. That mark is
// stored after a frame's sync and before its acknowledgement: a log that ends short
// of it is damaged, and a frame beyond it was promised to nobody. Earlier releases
// acknowledged sooner, and filled the slots; see echo.go. Version 1 has no wide
// slots, and its frames begin at 4096. Version 2 has no reigns.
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
	version = 3

	headerBytes       = 512 // one sector, so that each copy is written whole or not at all
	headerPrefixBytes = 16
	firstFrameOffset  = wideSlotsOffset + 2*wideSlotBytes
	framePrefixBytes  = 12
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
}

// encode returns both copies.
func (h header) encode() ([]byte, error) {
	body, err := cbor.Marshal(h)
	if err != nil {
		return nil, err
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
		if cbor.Unmarshal(body, &h) == nil && (err != nil || h.SyncedBytes > best.SyncedBytes) {
			best, err = h, nil
		}
	}
	return best, err
}

// appendFrame adds a frame to buf, and returns its checksum.
func appendFrame(buf *bytes.Buffer, seed uint64, c *Contents) (uint64, error) {
	start := buf.Len()
	buf.Write(make([]byte, framePrefixBytes))
	if err := c.Encode(buf); err != nil {
		return 0, err
	}
	frame := buf.Bytes()[start:]
	body := frame[framePrefixBytes:]
	if len(body) > math.MaxUint32 {
		return 0, fmt.Errorf("frame of %d bytes is too long", len(body))
	}
	sum := xxh3.HashSeed(body, seed)
	binary.LittleEndian.PutUint32(frame, uint32(len(body)))
	binary.LittleEndian.PutUint64(frame[4:], sum)
	return sum, nil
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

// frameAt returns the frame at an offset, if that is the intact next one.
func (p *parsed) frameAt(offset int64) []byte {
	if offset > int64(len(p.file))-framePrefixBytes {
		return nil
	}
	frame := p.file[offset:]
	length, sum := int(binary.LittleEndian.Uint32(frame)), binary.LittleEndian.Uint64(frame[4:])
	if length == 0 || length > len(frame)-framePrefixBytes || xxh3.HashSeed(frame[framePrefixBytes:][:length], p.lastSum) != sum {
		return nil
	}
	return frame[:framePrefixBytes+length]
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
		part, err := Decode(frame[framePrefixBytes:])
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
	return p.Validate()
}
