// Package marks keeps a few numbers for each key in the machine's memory. They outlast the process, but not
// a reboot, and do not go back in time with a disk.
//
// The file is a row of 64-byte records: a key's hash, and six numbers. None crosses a page, so a kill tears none.
package marks

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Dir has a file for each node of this machine, named by its ID. /run is not in memory everywhere.
const Dir = "/dev/shm/tidewell-marks"

const hashBytes, recordBytes = 16, 64

// Value is what a key is marked with.
type Value [6]uint64

type record struct {
	offset int64
	value  Value
}

// Table is safe for concurrent use.
type Table struct {
	mu      sync.Mutex
	records map[[hashBytes]byte]record
	file    *os.File // may be nil
	size    int64
	isFirst bool
}

// New returns a table that ends with the process.
func New() *Table { return &Table{records: map[[hashBytes]byte]record{}} }

// Open returns the table of that name. It makes dir, which must be in memory and this user's alone.
func Open(dir, name string) (*Table, error) {
	if err := Claim(dir); err != nil {
		return nil, fmt.Errorf("use %s: %w", dir, err)
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	t := decode(content)
	t.file, t.isFirst = file, len(content) == 0
	return t, nil
}

// IsFirst reports whether Open found nothing of an earlier process.
func (t *Table) IsFirst() bool { return t.isFirst }

// Claim makes dir, and fails unless it is in memory and this user's alone.
func Claim(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var folder unix.Stat_t
	var system unix.Statfs_t
	switch err := errors.Join(unix.Lstat(dir, &folder), unix.Statfs(dir, &system)); {
	case err != nil:
		return err
	case folder.Mode != unix.S_IFDIR|0o700 || int(folder.Uid) != os.Geteuid():
		return errors.New("it is not a folder of this user's alone")
	case system.Type != unix.TMPFS_MAGIC:
		return errors.New("it is not on a tmpfs")
	}
	return nil
}

func decode(content []byte) *Table {
	t := New()
	for raw := range slices.Chunk(content[:len(content)-len(content)%recordBytes], recordBytes) {
		r := record{offset: t.size}
		for i := range r.value {
			r.value[i] = binary.LittleEndian.Uint64(raw[hashBytes+8*i:])
		}
		t.records[[hashBytes]byte(raw)] = r
		t.size += recordBytes
	}
	return t
}

// Snapshot returns what a copy of the machine's memory would have.
func (t *Table) Snapshot() *Table {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &Table{records: maps.Clone(t.records)}
}

// Get returns a key's mark, if it has one.
func (t *Table) Get(key string) (Value, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r, ok := t.records[xxh3.HashString128(key).Bytes()]
	return r.value, ok
}

// Put marks a key. If the file cannot take that it is deleted, as an old mark would mislead the next process.
// The table then goes on without it.
func (t *Table) Put(key string, value Value) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	hash := xxh3.HashString128(key).Bytes()
	r, ok := t.records[hash]
	if !ok {
		r.offset, t.size = t.size, t.size+recordBytes
	} else if r.value == value {
		return nil
	}
	if t.records[hash] = (record{r.offset, value}); t.file == nil {
		return nil
	}
	raw := append(make([]byte, 0, recordBytes), hash[:]...)
	for _, number := range value {
		raw = binary.LittleEndian.AppendUint64(raw, number)
	}
	_, err := t.file.WriteAt(raw, r.offset)
	if err != nil {
		err = errors.Join(err, t.dropFile())
	}
	return err
}

// Disown leaves the next process no marks.
func (t *Table) Disown() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.dropFile()
}

func (t *Table) dropFile() error {
	file := t.file
	if t.file = nil; file == nil {
		return nil
	}
	return errors.Join(os.Remove(file.Name()), file.Close())
}

// Close leaves the file for the next process.
func (t *Table) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.file == nil {
		return nil
	}
	return t.file.Close()
}
