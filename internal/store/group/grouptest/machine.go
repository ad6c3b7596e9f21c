// Package grouptest has a simple machine for tests of replicated groups.
package grouptest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/store/group"
	"tidewell/internal/store/group/disk"
)

// Item is one applied record.
type Item struct {
	Index uint64
	Data  []byte
}

// List is a machine that keeps every record. Its verdict is how many it then holds.
type List struct {
	fs  disk.FS
	dir string

	mu    sync.Mutex
	items []Item
}

// OpenList opens the list that was last checkpointed in dir.
func OpenList(fsys disk.FS, dir string) (*List, error) {
	l := &List{fs: fsys, dir: dir}
	var err error
	l.items, err = l.load("list")
	return l, err
}

func (l *List) load(name string) (items []Item, err error) {
	f, err := l.fs.Open(filepath.Join(l.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := disk.ReadAll(f)
	if err != nil {
		return nil, err
	}
	if err := cbor.Unmarshal(data, &items); err != nil {
		return nil, fmt.Errorf("%w: %w", group.ErrDamaged, err)
	}
	return items, nil
}

func (l *List) save(name string, items []Item) error {
	data, err := cbor.Marshal(items)
	if err != nil {
		return err
	}
	return disk.WriteFile(l.fs, filepath.Join(l.dir, name), data)
}

// Items returns the records so far.
func (l *List) Items() []Item {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.items)
}

func lastIndex(items []Item) uint64 {
	if len(items) == 0 {
		return 0
	}
	return items[len(items)-1].Index
}

// Applied implements group.Machine.
func (l *List) Applied() uint64 { return lastIndex(l.Items()) }

// Poison is a record that a List panics at.
const Poison = "a poisoned record"

// Apply implements group.Machine.
func (l *List) Apply(index uint64, record []byte) (any, error) {
	if string(record) == Poison {
		panic(Poison)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, Item{index, record})
	return len(l.items), nil
}

// Checkpoint implements group.Machine.
func (l *List) Checkpoint() error { return l.save("list", l.Items()) }

type snapshot struct {
	io.WriterTo
	io.Closer
}

// Snapshot implements group.Machine.
func (l *List) Snapshot() (uint64, group.SnapshotData, error) { return l.Diff(0) }

func after(items []Item, index uint64) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return item.Index <= index })
}

// Diff implements group.Patcher.
func (l *List) Diff(since uint64) (uint64, group.SnapshotData, error) {
	items := l.Items()
	data, err := cbor.Marshal(after(items, since))
	return lastIndex(items), snapshot{bytes.NewReader(data), io.NopCloser(nil)}, err
}

// Restore implements group.Machine.
func (l *List) Restore(_ uint64, data io.Reader) error { return cbor.NewDecoder(data).Decode(&l.items) }

// Patch implements group.Patcher.
func (l *List) Patch(_ uint64, data io.Reader) error {
	var news []Item
	if err := cbor.NewDecoder(data).Decode(&news); err != nil {
		return err
	}
	items := l.Items()
	return l.save("patched", append(items, after(news, lastIndex(items))...))
}

// Adopt implements group.Patcher.
func (l *List) Adopt(index uint64) error {
	items, err := l.load("patched")
	items = slices.DeleteFunc(items, func(item Item) bool { return item.Index > index })
	if err != nil || lastIndex(items) != index {
		return err
	}
	l.items = items
	return l.Checkpoint()
}

// Close implements group.Machine.
func (l *List) Close() error { return nil }
