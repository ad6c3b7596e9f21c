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
	birthNS                   int64 // zero if none is stored
}

func (a attr) isDir() bool { return a.mode&unix.S_IFMT == unix.S_IFDIR }

func (a attr) isFile() bool { return a.mode&unix.S_IFMT == unix.S_IFREG }

func blocksFor(bytes uint64) uint64 { return (bytes + blockBytes - 1) / blockBytes }

// holding is how many blocks a file holds: those that were written or reserved, if only with zeros.
type holding struct {
	blocks uint64
	// dense marks a file from a release that kept no count. It holds every block up to its end.
	dense bool
}

// costBytes is what an inode counts against the quota.
func (a attr) costBytes(held holding) int64 {
	switch {
	case a.mode == 0:
		return 0
	case a.isDir():
		return blockBytes + int64(a.size)*entryCostBytes
	case held.dense:
		return int64(1+blocksFor(a.size)) * blockBytes
	default:
		return int64(1+held.blocks) * blockBytes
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
	dense   bool // see holding

	// A folder's content is its listing: the fields of one opEntry after another.
	names        map[string]entry // nil until loaded
	namesChanged bool
}

func (n *inode) holding() holding { return holding{blocks: n.content.Held, dense: n.dense} }

// A record ends in the tree's height, a flag that is set unless the file is dense, two
// spare bytes, and the number of blocks that the listing or the file holds.
func decodeInode(file *cow.File, record []byte) *inode {
	le := binary.LittleEndian
	n := &inode{
		attr: attr{
			mode: le.Uint32(record), links: le.Uint32(record[4:]), size: le.Uint64(record[8:]),
			atimeNS: int64(le.Uint64(record[16:])), mtimeNS: int64(le.Uint64(record[24:])), ctimeNS: int64(le.Uint64(record[32:])),
		},
		content: file.Tree(cow.Root{Pointer: cow.DecodePointer(record[40:]), Height: record[56]}),
	}
	n.dense, n.content.Held = n.mode != 0 && record[57] == 0, uint64(le.Uint32(record[60:]))
	return n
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
	b = append(root.Pointer.Append(b), root.Height, 0, 0, 0)
	if n.mode != 0 && !n.dense {
		b[57] = 1
	}
	le.AppendUint32(b, uint32(n.content.Held))
	return err
}

func (n *inode) writeListing() error {
	var listing []byte
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		e := n.names[name]
		listing = append(binary.AppendUvarint(listing, e.inode), e.kind)
		listing = append(binary.AppendUvarint(listing, uint64(len(name))), name...)
	}
	n.namesChanged = false
	var blocks uint64
	for block := range slices.Chunk(listing, blockBytes) {
		if err := n.content.Hold(blocks, block); err != nil {
			return err
		}
		blocks++
	}
	return n.content.Cut(blocks)
}

// listing returns a folder's names. The map stays n's.
func (n *inode) listing() (map[string]entry, error) {
	if n.names != nil {
		return n.names, nil
	}
	listing := make([]byte, int(n.content.Held)*blockBytes)
	for i := range int(n.content.Held) {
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
