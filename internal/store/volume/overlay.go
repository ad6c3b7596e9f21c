package volume

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxOverlayBytes bounds what is appended and not yet applied. Writers wait beyond it.
	maxOverlayBytes = 16 << 20
	// SmallBatchBytes may always be on their way, so that no mount waits for another's log.
	SmallBatchBytes = maxRequestBytes
	// maxBatchInodes bounds the attributes that closing a batch adds to it.
	maxBatchInodes = 4096
	// unsyncedDelay is how long data and names that nobody syncs stay out of the log.
	unsyncedDelay = 2 * time.Second
	// pendingBlockBytes is what a block takes in the overlay, even one of zeros.
	pendingBlockBytes = 64
)

// bulkWriters counts the working mounts that have SmallBatchBytes on their way.
var bulkWriters atomic.Int64

type batch struct {
	number     uint64
	ops        []byte
	nodes      map[uint64]*node
	asideBytes int // what it holds in memory beside ops
}

func (b batch) bytes() int { return len(b.ops) + b.asideBytes }

// fileSystem is the mount's view of a volume: the Store, and over it the changes
// that the log has not applied yet. Its exported methods answer the kernel.
//
// They all ignore the kernel's interrupts: freezing a process sends one, and
// PostgreSQL panics if fsync returns EINTR. Only fail ends a wait early.
type fileSystem struct {
	fuse.RawFileSystem
	store  *Store
	log    Log
	opts   MountOptions
	server *fuse.Server
	alive  context.Context // ends with the first failure
	cancel context.CancelCauseFunc

	hasNoSockets atomic.Bool // false until that is known

	mu       sync.Mutex // guards all below, and every node
	progress sync.Cond  // a batch was applied, or the mount failed
	origin
	learner *learner
	limits
	nodes       map[uint64]*node
	open        batch
	sent        []batch
	sentBytes   int
	applied     uint64
	timer       *time.Timer                // runs while the open batch has changes
	dirs        map[uint64][]fuse.DirEntry // listings, by handle
	listedNames int
	lastDir     uint64
	rebinder    binder // see app.RebindIoctl
}

func newFileSystem(store *Store, log Log, opts MountOptions) (*fileSystem, error) {
	from, err := store.origin()
	if err != nil {
		return nil, err
	}
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		store:         store, log: log, opts: opts, origin: from, limits: limits{quotaBytes: opts.QuotaBytes},
		nodes: map[uint64]*node{}, dirs: map[uint64][]fuse.DirEntry{},
		open: batch{number: 1, nodes: map[uint64]*node{}},
	}
	f.progress.L = &f.mu
	f.alive, f.cancel = context.WithCancelCause(context.Background())
	if f.cachesWrites() {
		if _, err := f.node(rootInode); err != nil { // see debt; it is never forgotten
			return nil, err
		}
	}
	// Whoever held these open went with an earlier mount.
	for _, number := range from.orphans {
		n, err := f.node(number)
		if err != nil {
			return nil, err
		}
		f.dropIfUnused(n)
	}
	return f, nil
}

// fail ends every wait and makes all later calls fail.
func (f *fileSystem) fail(cause error) {
	f.cancel(cause)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stopTimer()
	f.countSent(-f.sentBytes) // none of it will be applied
	f.sent = nil
	f.progress.Broadcast()
}

func (f *fileSystem) countSent(bytes int) {
	wasBulk := f.sentBytes >= SmallBatchBytes
	if f.sentBytes += bytes; !wasBulk && f.sentBytes >= SmallBatchBytes {
		bulkWriters.Add(1)
	} else if wasBulk && f.sentBytes < SmallBatchBytes {
		bulkWriters.Add(-1)
	}
}

// overlayShare is what each mount may have on its way. That is held several times, and is ahead of every
// other stack's commits. Many writers keep the disks busy with half as much as a lone one needs.
func overlayShare() int {
	return max(maxOverlayBytes/max(2*int(bulkWriters.Load())-1, 1), SmallBatchBytes)
}

// batchBytes is the size at which a batch is closed.
func batchBytes() int { return min(max(overlayShare()/2, SmallBatchBytes), fullBatchBytes) }

func (f *fileSystem) isOverlayFull() bool { return f.sentBytes >= overlayShare() }

// lose is fail for a mount that can no longer keep what programs were told, so they must end too.
// The caller may hold the lock. No batch is appended once it has returned.
func (f *fileSystem) lose(cause error) {
	if f.failure() == nil && f.opts.OnLoss != nil {
		f.opts.OnLoss(cause)
	}
	f.cancel(cause)
	go f.fail(cause)
}

func (f *fileSystem) failure() error { return context.Cause(f.alive) }

func (f *fileSystem) node(number uint64) (*node, error) {
	if n := f.nodes[number]; n != nil {
		return n, nil
	} else if number >= firstDetourInode {
		return nil, refusal(unix.EPERM)
	}
	a, held, err := f.store.attr(number)
	if err != nil {
		return nil, err
	}
	if f.keepsTimes() {
		a = a.withTimes(time.Now())
	}
	n := &node{attr: a, held: held, number: number, parent: rootInode, journal: true, stored: true}
	f.nodes[number] = n
	return n, nil
}

// dropIfUnused frees n if it has neither name nor user, or else forgets it if the Store has it all.
func (f *fileSystem) dropIfUnused(n *node) {
	switch {
	case n.lookups > 0 || n.number == rootInode:
	case n.mode != 0 && n.links == 0:
		f.account(n, func() { n.attr = attr{} })
		f.open.ops = appendOp(f.open.ops, op{kind: opFree, inode: n.number})
		delete(f.nodes, n.number)
	case n.batch <= f.applied && f.nodes[n.number] == n:
		delete(f.nodes, n.number)
	}
}

// touch makes n's attributes, as they are when the open batch closes, part of it.
func (f *fileSystem) touch(n *node) {
	n.batch, n.dataBatch = f.open.number, f.open.number
	f.open.nodes[n.number] = n
}

func (f *fileSystem) record(n *node, o op) {
	o.inode = n.number
	f.open.ops = appendOp(f.open.ops, o)
	f.touch(n)
}

// reserve makes room in the open batch for a write, so that growing does not copy it again and again.
func (f *fileSystem) reserve(bytes int) {
	bytes += bytes/128 + 256 // for the operations' fields and the attributes
	if len(f.open.ops) > maxRequestBytes/4 && cap(f.open.ops)-len(f.open.ops) < bytes {
		bytes = max(bytes, batchBytes()+maxRequestBytes+blockBytes-len(f.open.ops))
	}
	f.open.ops = slices.Grow(f.open.ops, max(bytes, 0))
}

func (f *fileSystem) putBlock(n *node, block uint64, content []byte) {
	content = trimZeros(content)
	f.record(n, op{kind: opBlock, block: block, bytes: content})
	f.open.asideBytes += pendingBlockBytes
	n.setBlock(block, f.open.ops[len(f.open.ops)-len(content):])
	delete(n.loose, block)
}

// putLoose is putBlock for a whole block that the caller gives away, and may change while it is loose.
func (f *fileSystem) putLoose(n *node, block uint64, content []byte) {
	f.touch(n)
	n.setBlock(block, content)
	if n.loose == nil {
		n.loose = map[uint64]bool{}
	}
	if !n.loose[block] {
		n.loose[block] = true
		f.open.asideBytes += blockBytes
	}
}

func (f *fileSystem) cutBlocks(n *node, from uint64) {
	f.record(n, op{kind: opCut, block: from})
	maps.DeleteFunc(n.blocks, func(block uint64, _ pending[[]byte]) bool { return block >= from })
	maps.DeleteFunc(n.loose, func(block uint64, _ bool) bool { return block >= from })
	n.cuts = slices.DeleteFunc(n.cuts, func(c pending[uint64]) bool { return c.value >= from })
	n.cuts = append(n.cuts, pending[uint64]{from, n.batch})
}

func (f *fileSystem) putEntry(dir *node, name string, e entry) {
	f.record(dir, op{kind: opEntry, entry: e, bytes: []byte(name)})
	if dir.names == nil {
		dir.names = map[string]pending[entry]{}
	}
	dir.names[name] = pending[entry]{e, dir.batch}
}

// endChange follows each whole change, so that a batch never holds half of one.
func (f *fileSystem) endChange() {
	switch {
	case f.open.bytes() >= batchBytes() || len(f.open.nodes) >= maxBatchInodes:
		f.send()
	case f.timer == nil && len(f.open.nodes) > 0 && f.open.bytes() > 0:
		f.timer = time.AfterFunc(unsyncedDelay, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.send()
		})
	}
}

func (f *fileSystem) stopTimer() {
	if f.timer != nil {
		f.timer.Stop()
		f.timer = nil
	}
}

// send closes the open batch and appends it to the log.
func (f *fileSystem) send() {
	f.stopTimer()
	b, storesBirths := f.open, f.keepsTimes() && f.opts.StoresBirths()
	for _, n := range b.nodes {
		if n.mode != 0 {
			for _, block := range slices.Sorted(maps.Keys(n.loose)) {
				b.ops = appendOp(b.ops, op{kind: opBlock, inode: n.number, block: block, bytes: trimZeros(n.blocks[block].value)})
			}
			stored := n.attr
			if !storesBirths {
				stored.birthNS = 0
			}
			b.ops = appendOp(b.ops, op{kind: opAttr, inode: n.number, attr: stored})
		}
		clear(n.loose)
	}
	if len(b.ops) == 0 || f.failure() != nil {
		return
	}
	f.open = batch{number: b.number + 1, nodes: map[uint64]*node{}}
	f.sent = append(f.sent, b)
	f.countSent(b.bytes())
	done := f.log.Append(b.ops)
	go func() {
		select {
		case <-f.alive.Done():
		case err := <-done:
			if err != nil {
				f.fail(err)
			} else {
				f.retire(b.number)
			}
		}
	}()
}

// retire drops the changes of all batches up to one that was applied.
func (f *fileSystem) retire(applied uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.sent) > 0 && f.sent[0].number <= applied {
		b := f.sent[0]
		f.sent = slices.Delete(f.sent, 0, 1)
		f.countSent(-b.bytes())
		f.applied = b.number
		for _, n := range b.nodes {
			n.retire(b.number)
			f.dropIfUnused(n)
		}
	}
	f.progress.Broadcast()
}
