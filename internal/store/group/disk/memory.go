package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const sectorBytes = 512

// Memory is a file system that remembers what was synced.
type Memory struct {
	mu   sync.Mutex
	root *inode
}

// inode is a file, or a folder if children is not nil.
type inode struct {
	children, syncedChildren map[string]*inode

	data, syncedData []byte
	dirty            map[int]bool // sectors written since the last sync
}

// NewMemory returns an empty file system.
func NewMemory() *Memory { return &Memory{root: newFolder()} }

func newFolder() *inode { return &inode{children: map[string]*inode{}} }

// Mount returns a view that calls before ahead of every operation, and fails
// the operation with its error. A failed write stores its first half. A failed
// sync acts as on Linux: the data stays readable, but no later sync writes it.
func (m *Memory) Mount(before func(op, path string) error) FS {
	if before == nil {
		before = func(string, string) error { return nil }
	}
	return &mount{Memory: m, before: before}
}

// LosePower keeps what was synced and a random share of the rest, by whole
// sectors and whole folders. Files opened earlier must not be used again.
func (m *Memory) LosePower(random *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.root.losePower(random)
}

// Snapshot returns a copy of the disk as it is now, with what is not synced yet.
func (m *Memory) Snapshot() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{root: m.root.clone(map[*inode]*inode{})}
}

func (n *inode) clone(clones map[*inode]*inode) *inode {
	if clones[n] != nil {
		return clones[n]
	}
	c := &inode{maps.Clone(n.children), maps.Clone(n.syncedChildren), slices.Clone(n.data), slices.Clone(n.syncedData), maps.Clone(n.dirty)}
	clones[n] = c
	for _, children := range []map[string]*inode{c.children, c.syncedChildren} {
		for name, child := range children {
			children[name] = child.clone(clones)
		}
	}
	return c
}

func (n *inode) losePower(random *rand.Rand) {
	if n.children != nil {
		if random.IntN(2) == 0 {
			n.syncedChildren = maps.Clone(n.children)
		}
		n.children = map[string]*inode{}
		for _, name := range slices.Sorted(maps.Keys(n.syncedChildren)) {
			n.children[name] = n.syncedChildren[name]
			n.children[name].losePower(random)
		}
		return
	}
	share := random.Float64() * 1.5
	for _, sector := range slices.Sorted(maps.Keys(n.dirty)) {
		if random.Float64() < share-0.25 {
			n.persist(sector)
		}
	}
	n.data, n.dirty = slices.Clone(n.syncedData), nil
}

func (n *inode) persist(sector int) {
	start := sector * sectorBytes
	n.syncedData = slices.Grow(n.syncedData, max(len(n.data)-len(n.syncedData), 0)) // once, not for each sector
	n.syncedData = writeAt(n.syncedData, n.data[start:min(start+sectorBytes, len(n.data))], start)
}

func writeAt(data, p []byte, offset int) []byte {
	if missing := offset + len(p) - len(data); missing > 0 {
		data = slices.Grow(data, missing)[:offset+len(p)]
		clear(data[len(data)-missing:])
	}
	copy(data[offset:], p)
	return data
}

func (m *Memory) find(path string) *inode {
	n := m.root
	for name := range strings.SplitSeq(filepath.Clean(path), "/") {
		if name != "" && name != "." && n != nil {
			n = n.children[name]
		}
	}
	return n
}

type mount struct {
	*Memory
	before func(op, path string) error
}

// in runs an operation on the folder that holds path.
func (m *mount) in(op, path string, do func(folder map[string]*inode, name string) error) error {
	err := m.before(op, path)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		if parent := m.find(filepath.Dir(path)); parent == nil || parent.children == nil {
			err = fs.ErrNotExist
		} else {
			err = do(parent.children, filepath.Base(path))
		}
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: path, Err: err}
	}
	return nil
}

// on runs an operation on an existing file or folder.
func (m *mount) on(op, path string, do func(*inode)) error {
	return m.in(op, path, func(map[string]*inode, string) error {
		n := m.find(path)
		if n == nil {
			return fs.ErrNotExist
		}
		do(n)
		return nil
	})
}

func (m *mount) Open(path string) (file File, err error) {
	err = m.on("open", path, func(n *inode) { file = &memoryFile{m, n, path} })
	return file, err
}

func (m *mount) Create(path string) (file File, err error) {
	err = m.in("create", path, func(folder map[string]*inode, name string) error {
		if folder[name] == nil {
			folder[name] = &inode{}
		}
		*folder[name] = inode{} // the worst case: emptying a file may reach the disk at once
		file = &memoryFile{m, folder[name], path}
		return nil
	})
	return file, err
}

func (m *mount) MkdirAll(path string) error {
	if parent := filepath.Dir(path); parent != "/" && parent != "." {
		if err := m.MkdirAll(parent); err != nil {
			return err
		}
	}
	return m.in("mkdir", path, func(folder map[string]*inode, name string) error {
		if folder[name] == nil {
			folder[name] = newFolder()
		}
		return nil
	})
}

func (m *mount) List(dir string) (names []string, err error) {
	err = m.on("list", dir, func(n *inode) { names = slices.Sorted(maps.Keys(n.children)) })
	return names, err
}

// Rename works within one folder only, as does Swap.
func (m *mount) Rename(from, to string) error {
	return m.in("rename", from, func(folder map[string]*inode, name string) error {
		if folder[name] == nil {
			return fs.ErrNotExist
		}
		if target := folder[filepath.Base(to)]; target != nil && target.children != nil {
			return fs.ErrExist
		}
		folder[filepath.Base(to)] = folder[name]
		delete(folder, name)
		return nil
	})
}

func (m *mount) Swap(a, b string) error {
	return m.in("swap", a, func(folder map[string]*inode, name string) error {
		other := filepath.Base(b)
		if folder[name] == nil || folder[other] == nil {
			return fs.ErrNotExist
		}
		folder[name], folder[other] = folder[other], folder[name]
		return nil
	})
}

func (m *mount) RemoveAll(path string) error {
	if err := m.before("remove", path); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if parent := m.find(filepath.Dir(path)); parent != nil {
		parent.remove(filepath.Base(path))
	}
	return nil
}

// remove empties a folder for good, even if a power loss brings its name back.
func (n *inode) remove(name string) {
	if child := n.children[name]; child != nil && child.children != nil {
		*child = *newFolder()
	}
	delete(n.children, name)
}

func (m *mount) SyncDir(dir string) error {
	return m.on("syncdir", dir, func(n *inode) { n.syncedChildren = maps.Clone(n.children) })
}

type memoryFile struct {
	mount *mount
	node  *inode
	path  string
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.mount.before("read", f.path); err != nil {
		return 0, err
	}
	f.mount.mu.Lock()
	defer f.mount.mu.Unlock()
	n := copy(p, f.node.data[min(int(offset), len(f.node.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (int, error) {
	err := f.mount.before("write", f.path)
	if errors.Is(err, ErrOffline) {
		return 0, err
	}
	if err != nil {
		p = p[:len(p)/2]
	}
	f.mount.mu.Lock()
	defer f.mount.mu.Unlock()
	f.node.data = writeAt(f.node.data, p, int(offset))
	if f.node.dirty == nil {
		f.node.dirty = map[int]bool{}
	}
	for sector := int(offset) / sectorBytes; sector*sectorBytes < int(offset)+len(p); sector++ {
		f.node.dirty[sector] = true
	}
	return len(p), err
}

// ErrOffline, from a mount's hook, fails an operation with no effect at all,
// as for a process that has died.
var ErrOffline = errors.New("disk is offline")

func (f *memoryFile) Sync() error {
	err := f.mount.before("sync", f.path)
	if errors.Is(err, ErrOffline) {
		return err
	}
	f.mount.mu.Lock()
	defer f.mount.mu.Unlock()
	if err == nil {
		for sector := range f.node.dirty {
			f.node.persist(sector)
		}
	}
	f.node.dirty = nil
	return err
}

func (f *memoryFile) Size() (int64, error) {
	f.mount.mu.Lock()
	defer f.mount.mu.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *memoryFile) Close() error { return nil }
