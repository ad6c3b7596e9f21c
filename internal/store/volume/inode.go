package volume

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/volume/cow"
)

const (
	rootInode      = 1
	inodeBytes     = 64
	inodesPerBlock = blockBytes / inodeBytes
	maxFileBytes   = cow.MaxBlocks * blockBytes
	entryCostBytes = 256 // what a name counts against the quota
)

// attr is what stat shows. The zero attr is an inode that does not exist.
type attr struct {
	mode, links               uint32
	size                      uint64 // of a folder: how many names it holds
	atimeNS, mtimeNS, ctimeNS int64
}

func (a attr) isDir() bool { return a.mode&unix.S_IFMT == unix.S_IFDIR }

func blocksFor(bytes uint64) uint64 { return (bytes + blockBytes - 1) / blockBytes }

// costBytes is what an inode counts against the quota. Holes count too, so
// that writing inside a file never fails: PostgreSQL reserves space with zeros.
func (a attr) costBytes() int64 {
	switch {
	case a.mode == 0:
		return 0
	case a.isDir():
		return blockBytes + int64(a.size)*entryCostBytes
	default:
		return int64(1+blocksFor(a.size)) * blockBytes
	}
}

// entry is what a name in a folder stands for. Inode 0 means nothing.
type entry struct {
	inode uint64
	kind  uint8 // the file type bits of its mode
}

func entryFor(inode uint64, mode uint32) entry {
	return entry{inode: inode, kind: uint8(mode & unix.S_IFMT >> 12)}
}

// inode is one loaded record of the inode table.
type inode struct {
	attr
	content *cow.Tree

	// A folder's content is its listing: the fields of one opEntry after another.
	listingBlocks uint32
	names         map[string]entry // nil until loaded
	namesChanged  bool
}

func decodeInode(file *cow.File, record []byte) *inode {
	le := binary.LittleEndian
	return &inode{
		attr: attr{
			mode: le.Uint32(record), links: le.Uint32(record[4:]), size: le.Uint64(record[8:]),
			atimeNS: int64(le.Uint64(record[16:])), mtimeNS: int64(le.Uint64(record[24:])), ctimeNS: int64(le.Uint64(record[32:])),
		},
		content:       file.Tree(cow.Root{Pointer: cow.DecodePointer(record[40:]), Height: record[56]}),
		listingBlocks: le.Uint32(record[60:]),
	}
}

// flush writes what changed in n's content, and encodes n into record.
func (n *inode) flush(record []byte) error {
	if n.namesChanged {
		if err := n.writeListing(); err != nil {
			return err
		}
	}
	root, err := n.content.Flush()
	le := binary.LittleEndian
	b := le.AppendUint32(le.AppendUint32(record[:0], n.mode), n.links)
	for _, field := range []uint64{n.size, uint64(n.atimeNS), uint64(n.mtimeNS), uint64(n.ctimeNS)} {
		b = le.AppendUint64(b, field)
	}
	le.AppendUint32(le.AppendUint32(root.Pointer.Append(b), uint32(root.Height)), n.listingBlocks)
	return err
}

func (n *inode) writeListing() error {
	var listing []byte
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		e := n.names[name]
		listing = append(binary.AppendUvarint(listing, e.inode), e.kind)
		listing = append(binary.AppendUvarint(listing, uint64(len(name))), name...)
	}
	n.listingBlocks, n.namesChanged = 0, false
	for block := range slices.Chunk(listing, blockBytes) {
		if err := n.content.Write(uint64(n.listingBlocks), block); err != nil {
			return err
		}
		n.listingBlocks++
	}
	return n.content.Cut(uint64(n.listingBlocks))
}

// listing returns a folder's names. The map stays n's.
func (n *inode) listing() (map[string]entry, error) {
	if n.names != nil {
		return n.names, nil
	}
	listing := make([]byte, int(n.listingBlocks)*blockBytes)
	for i := range int(n.listingBlocks) {
		if err := n.content.Read(uint64(i), listing[i*blockBytes:(i+1)*blockBytes]); err != nil {
			return nil, fmt.Errorf("read folder: %w", err)
		}
	}
	names := make(map[string]entry, len(listing)/16)
	for d := (decoder{rest: listing}); len(d.rest) > 0 && d.rest[0] != 0; {
		e, name := d.entry()
		if d.bad {
			return nil, fmt.Errorf("decode folder: %w", ErrCorrupt)
		}
		names[string(name)] = e
	}
	n.names = names
	return names, nil
}
