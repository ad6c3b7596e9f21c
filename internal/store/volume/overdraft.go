package volume

import "path"

// Overdraft says how far a database's files may together grow past the volume's limits, for the sake of the one at a path.
// That file is to have sizeBytes, of which it has gained grownBytes while this mount was full. beside
// returns the first block of another file in its folder, or nil.
type Overdraft func(path string, sizeBytes, grownBytes uint64, beside func(name string) []byte) int64

// growth is a file that asks for room.
type growth struct {
	inode, parent         uint64 // a name alone has no inode
	name                  string
	sizeBytes, grownBytes uint64
}

func (n *node) growthTo(sizeBytes uint64) growth {
	return growth{inode: n.number, parent: n.parent, name: n.name, sizeBytes: sizeBytes, grownBytes: n.grownBytes + sizeBytes - min(sizeBytes, n.size)}
}

func (f *fileSystem) allowance(g growth) int64 {
	full := g.name
	for dir := f.nodes[g.parent]; dir != nil && dir.number != rootInode; dir = f.nodes[dir.parent] {
		if full = path.Join(dir.name, full); len(full) > maxArchivedPathBytes {
			break
		}
	}
	return min(Unlimited, f.opts.Overdraft(full, g.sizeBytes, g.grownBytes, func(name string) []byte { return f.firstBlock(g.parent, name) }))
}

func (f *fileSystem) firstBlock(parent uint64, name string) []byte {
	if dir := f.nodes[parent]; dir != nil {
		if n, _ := f.child(dir, name); n != nil { // damage is reported by the store
			if block, err := f.readBlock(n, 0); err == nil {
				return block
			}
		}
	}
	return nil
}

// overdraft returns how far below zero the room may go. An allowance counts from where
// the volume became full, so it is there however far the WAL or a lowered limit has taken it since.
func (f *fileSystem) overdraft(g growth, roomBytes int64) int64 {
	if !f.cachesWrites() {
		return 0
	}
	left := f.allowance(g) - f.debt(roomBytes)
	if left <= 0 {
		return 0
	}
	return left + max(0, -roomBytes)
}

// debt returns how much of the allowances is used. It must outlast the mount, or each wake would grant them
// anew. So it is kept in the one stored field that means nothing to a database: the root's time of access.
func (f *fileSystem) debt(roomBytes int64) int64 {
	if stored := f.nodes[rootInode].atimeNS; stored <= maxFileBytes { // or else it is a time
		return max(0, min(stored, -roomBytes))
	}
	return 0
}

// account makes a change to what n costs.
func (f *fileSystem) account(n *node, change func()) {
	before := n.cost()
	change()
	f.count(n, n.cost()-before)
}

// count adds to what the volume holds. Dirty pages were accepted while there was room, and are no debt.
func (f *fileSystem) count(n *node, bytes int64) {
	if f.countStaged(n, bytes) || !f.cachesWrites() || f.quotaBytes == 0 || bytes == 0 {
		f.usedBytes += bytes
		return
	}
	debt := f.debt(f.leastRoom())
	f.usedBytes += bytes
	f.spared.note(n, bytes)
	excess := max(0, -f.leastRoom())
	if excess > 0 && !f.takingDirty && f.allowance(n.growthTo(n.size)) < Unlimited {
		debt += bytes
		n.grownBytes += uint64(max(bytes, 0))
	}
	if root, debt := f.nodes[rootInode], max(0, min(debt, excess)); root.atimeNS != debt {
		root.atimeNS = debt
		f.touch(root)
	}
}
