package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewell/internal/store/volume/cow"
)

// A batch is a version byte and then operations. Each is a kind, an inode number
// and the fields below. Numbers are varints; bytes follow their length.
//
//	opAttr   mode, links, size, atime, mtime, ctime
//	opBlock  block number, bytes       the whole block, without its trailing zeros
//	opCut    block number              drops the blocks from there on
//	opEntry  child, its type, name     in a folder; child 0 removes the name
//	opFree                             drops the inode and its blocks
//	opBorn   as opAttr, then birth      from format level 5; it is an opAttr once decoded
//
// No operation depends on what a block held before, so applying never reads data.
const (
	opAttr = iota + 1
	opBlock
	opCut
	opEntry
	opFree
	opBorn
)

const (
	batchVersion   = 1
	fullBatchBytes = 1 << 20 // a batch is closed once it is this long
	maxBatchBytes  = 8 << 20
	maxNameBytes   = 255
	blockBytes     = cow.BlockBytes
	maxInodes      = cow.MaxBlocks * inodesPerBlock
)

var errBadBatch = errors.New("malformed batch")

type op struct {
	kind  uint64
	inode uint64
	attr  attr
	block uint64
	entry entry
	bytes []byte // a block's content or an entry's name
}

func trimZeros(block []byte) []byte {
	for len(block) >= 8 && binary.LittleEndian.Uint64(block[len(block)-8:]) == 0 {
		block = block[:len(block)-8]
	}
	return bytes.TrimRight(block, "\x00")
}

// appendOp adds o to batch, which may be empty. o's bytes come last.
func appendOp(batch []byte, o op) []byte {
	if len(batch) == 0 {
		batch = append(batch, batchVersion)
	}
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			batch = binary.AppendUvarint(batch, n)
		}
	}
	if o.kind == opAttr && o.attr.birthNS != 0 {
		o.kind = opBorn
	}
	put(o.kind, o.inode)
	switch a := o.attr; o.kind {
	case opAttr, opBorn:
		put(uint64(a.mode), uint64(a.links), a.size, uint64(a.atimeNS), uint64(a.mtimeNS), uint64(a.ctimeNS))
		if o.kind == opBorn {
			put(uint64(a.birthNS))
		}
	case opBlock:
		put(o.block, uint64(len(o.bytes)))
	case opCut:
		put(o.block)
	case opEntry:
		put(o.entry.inode, uint64(o.entry.kind), uint64(len(o.bytes)))
	}
	return append(batch, o.bytes...)
}

// decoder reads varints and bytes. After the first bad field it is empty and bad.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) number(limit uint64) uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 || n > limit {
		*d = decoder{bad: true}
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) bytes(limit uint64) []byte {
	n := d.number(limit)
	if n > uint64(len(d.rest)) {
		*d = decoder{bad: true}
		return nil
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

// decodeBatch returns all of a batch's operations or none. They point into batch.
func decodeBatch(batch []byte) ([]op, error) {
	if len(batch) == 0 || len(batch) > maxBatchBytes {
		return nil, fmt.Errorf("%w: %d bytes", errBadBatch, len(batch))
	}
	if batch[0] != batchVersion {
		return nil, fmt.Errorf("%w: version %d, but this program reads %d", errBadBatch, batch[0], batchVersion)
	}
	const any32, any64 = 1<<32 - 1, 1<<64 - 1
	ops := make([]op, 0, 4+len(batch)/blockBytes)
	for d := (decoder{rest: batch[1:]}); len(d.rest) > 0; {
		o := op{kind: d.number(opBorn), inode: d.number(maxInodes - 1)}
		switch o.kind {
		case opAttr, opBorn:
			o.attr = attr{
				mode: uint32(d.number(any32)), links: uint32(d.number(any32)), size: d.number(maxFileBytes),
				atimeNS: int64(d.number(any64)), mtimeNS: int64(d.number(any64)), ctimeNS: int64(d.number(any64)),
			}
			if o.kind == opBorn {
				o.kind, o.attr.birthNS = opAttr, int64(d.number(any64))
			}
		case opBlock:
			o.block, o.bytes = d.number(cow.MaxBlocks-1), d.bytes(blockBytes)
		case opCut:
			o.block = d.number(cow.MaxBlocks)
		case opEntry:
			o.entry, o.bytes = d.entry()
		}
		if d.bad || o.kind == 0 || o.inode == 0 {
			return nil, fmt.Errorf("%w: operation %d", errBadBatch, len(ops))
		}
		ops = append(ops, o)
	}
	return ops, nil
}

func (d *decoder) entry() (e entry, name []byte) {
	e = entry{inode: d.number(maxInodes - 1), kind: uint8(d.number(15))}
	if name = d.bytes(maxNameBytes); len(name) == 0 {
		*d = decoder{bad: true}
	}
	return e, name
}
