package volume

import (
	"maps"
	"slices"
	"time"
)

// node is an inode that the kernel holds, or that has changes not yet applied.
// Those are tagged with their batch's number, and dropped once the Store has it.
type node struct {
	attr
	held    holding
	number  uint64
	name    string // the last that the kernel knew it by
	parent  uint64
	lookups uint64 // the kernel's references
	batch   uint64 // the last that changes it
	// dataBatch is the last that changes more than its times, which fdatasync does not wait for.
	dataBatch uint64
	// journal says that its last write was synced alone, as a database's log is.
	// The next is then sent at once, while the kernel is still on its way to fsync.
	// A stored file starts so, for the sake of a wake's first commit.
	journal        bool
	unsyncedWrites int
	grownBytes     uint64 // see Overdraft
	synced         bool   // by a program, since the kernel learned of it
	stored         bool   // it is older than that, or than a sync of the whole volume

	awaitedUntil time.Time // see roomIsComing

	blocks map[uint64]pending[[]byte]
	// loose are blocks of the open batch that were written in part. They are whole and still change
	// in place, and join its operations when it closes, so a run of small writes is sent once.
	loose map[uint64]bool
	names map[string]pending[entry]
	cuts  []pending[uint64] // the Store's blocks from there on are void
}

type pending[T any] struct {
	value T
	batch uint64
}

func (n *node) cost() int64 { return n.costBytes(n.held) }

func (n *node) setBlock(block uint64, content []byte) {
	if n.blocks == nil {
		n.blocks = map[uint64]pending[[]byte]{}
	}
	n.blocks[block] = pending[[]byte]{content, n.batch}
}

// pendingBlock returns a block, perhaps without its trailing zeros, if the Store's is out of date.
func (n *node) pendingBlock(block uint64) ([]byte, bool) {
	if p, ok := n.blocks[block]; ok {
		return p.value, true
	}
	// Cuts are in rising order.
	return nil, block >= blocksFor(n.size) || len(n.cuts) > 0 && block >= n.cuts[0].value
}

func (n *node) retire(applied uint64) {
	if n.batch <= applied {
		n.blocks, n.names, n.cuts = nil, nil, nil
		return
	}
	maps.DeleteFunc(n.blocks, func(_ uint64, p pending[[]byte]) bool { return p.batch <= applied })
	maps.DeleteFunc(n.names, func(_ string, p pending[entry]) bool { return p.batch <= applied })
	n.cuts = slices.DeleteFunc(n.cuts, func(p pending[uint64]) bool { return p.batch <= applied })
}
