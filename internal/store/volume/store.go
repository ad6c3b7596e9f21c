package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"tidewell/internal/pace"
	"tidewell/internal/store/statefile"
	"tidewell/internal/store/volume/cow"
	"tidewell/internal/wait"
)

// ErrCorrupt marks damage that this replica cannot mend by itself.
var ErrCorrupt = cow.ErrCorrupt

// mostFetches is enough for the way to any block. A long listing is read under the lock after that, since each try begins it again.
const mostFetches = 12

// Options configures a Store. The zero value is valid.
type Options struct {
	// FetchBlock asks the other replicas' ReadBlock for a block that failed its checksum.
	FetchBlock func(ctx context.Context, id BlockID) ([]byte, error)
	// OnDamage is called once, on its own goroutine, when the replica must be rebuilt.
	OnDamage func(error)
	// Reads times the reads of the disk.
	Reads *wait.Calls
	// Pace, if set, gives turns to the writing of checkpoints and copies.
	Pace *pace.Scheduler
	// Stock, if set, is on the same disk.
	Stock *Stock
}

// Store is one replica of a volume.
type Store struct {
	dir    string
	opts   Options
	damage sync.Once
	// settled waits until the checkpoint that Open found is durable. A process
	// that died may have left it unsynced, and its free slots are the last one's blocks.
	settled func() error

	saving sync.Mutex // held through a Checkpoint or Restore

	mu         sync.Mutex // guards all below
	state      *state
	savedIndex uint64
	warm       bool
	broken     error // set by Close, and by a change that failed half-way
}

// Open loads the last checkpoint in dir. It creates nothing until the first Apply.
func Open(dir string, opts Options) (*Store, error) {
	var st *state
	var err error
	opts.Reads.Time(func() { st, err = loadState(dir, opts) })
	if err != nil {
		return nil, fmt.Errorf("open volume %s: %w", dir, err)
	}
	s := &Store{dir: dir, opts: opts, state: st, savedIndex: st.Index, settled: func() error { return nil }}
	if st.file != nil {
		s.settled = sync.OnceValue(func() error { return statefile.SyncDir(dir) })
	}
	return s, nil
}

// Index returns the index of the last batch applied. Right after Open it tells a
// caller that knows better whether the checkpoint went missing.
func (s *Store) Index() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Index
}

// UsedBytes returns what the volume counts against its quota.
func (s *Store) UsedBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.UsedBytes
}

// Apply carries out a committed batch. It skips an index that it already has.
// A malformed batch changes nothing; after any other error the Store must be opened again.
func (s *Store) Apply(index uint64, batch []byte) error {
	ops, err := decodeBatch(batch)
	if err == nil {
		s.Warm()
		err = s.advance(index, func(st *state) error { return st.apply(ops) })
	}
	if err != nil {
		return fmt.Errorf("apply batch %d: %w", index, err)
	}
	return nil
}

// advance makes a change as of an index, unless the store has that index already.
func (s *Store) advance(index uint64, fn func(*state) error) error {
	if err := s.settled(); err != nil {
		return err
	}
	return s.change(func(st *state) (err error) {
		if index <= st.Index {
			return nil
		}
		if st.file == nil {
			if st, err = createState(s.dir, 0, s.opts); err != nil {
				return err
			}
			s.state = st
		}
		st.Index, st.file.Now = index, uint32(index)
		return fn(st)
	})
}

// Warm starts reading the blocks that recent wakes needed, and returns at once.
func (s *Store) Warm() {
	_ = s.view(func(st *state) error {
		if !s.warm && st.file != nil {
			if len(st.changed) == 0 {
				st.unload() // so that this wake learns all it needs, also what the last one left in memory
			}
			st.file.Warm()
			go func() { _ = s.settled() }() // Apply reports the error
		}
		s.warm = true
		return nil
	})
}

// setHints gives the next checkpoint a map that nobody changes any more.
func (s *Store) setHints(hints map[string]hint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.hints = hints
}

// cool ends the wake that Warm began.
func (s *Store) cool() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.warm = false
}

// Close releases the store without a checkpoint.
func (s *Store) Close() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	closed := errors.Is(s.broken, os.ErrClosed)
	s.broken = os.ErrClosed
	if closed || s.state.file == nil {
		return nil
	}
	return s.state.file.Close()
}

// view runs fn, which only reads, under the lock.
func (s *Store) view(fn func(*state) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken != nil {
		return s.broken
	}
	return s.report(fn(s.state))
}

// change is view for an fn whose failure leaves the state unusable.
func (s *Store) change(fn func(*state) error) error {
	return s.view(func(st *state) error {
		s.broken = fn(st)
		return s.broken
	})
}

// report passes err on, and to OnDamage if it is damage.
func (s *Store) report(err error) error {
	if errors.Is(err, ErrCorrupt) && s.opts.OnDamage != nil {
		s.damage.Do(func() { go s.opts.OnDamage(err) })
	}
	return err
}

func (s *Store) viewInode(number uint64, fn func(*inode) error) error {
	return s.view(func(st *state) error { return st.viewInode(number, false, fn) })
}

// peekInode is viewInode for an fn that can be repeated. It gives up the lock while it waits
// for the disk, so that cold files are reached side by side and delay no commit.
func (s *Store) peekInode(number uint64, fn func(*inode) error) error {
	for fetches := 0; ; fetches++ {
		err := s.view(func(st *state) error { return st.viewInode(number, fetches < mostFetches, fn) })
		uncached, ok := errors.AsType[cow.Uncached](err)
		if !ok {
			return err
		}
		uncached.Fetch()
	}
}

// prepareLookup loads what a lookup of that name will need, for a caller that is about to take a lock of its own.
func (s *Store) prepareLookup(dir uint64, name string) {
	if e, err := s.lookup(dir, name); err == nil && e.inode != 0 {
		_, _, _ = s.attr(e.inode) // the lookup meets the same error
	}
}

func (s *Store) attr(number uint64) (a attr, held holding, err error) {
	err = s.peekInode(number, func(n *inode) error {
		a, held = n.attr, n.holding()
		return nil
	})
	return a, held, err
}

// Has reports whether the volume's root has a name.
func (s *Store) Has(name string) (bool, error) {
	e, err := s.lookup(rootInode, name)
	return e.inode != 0, err
}

// SizeOf returns the length of the file at a path below the root, which has no symbolic links.
func (s *Store) SizeOf(path string) (bytes int64, err error) {
	_, bytes, err = s.find(path)
	return bytes, err
}

// ReadStart returns up to a block of the file at such a path.
func (s *Store) ReadStart(ctx context.Context, path string) ([]byte, error) {
	number, bytes, err := s.find(path)
	if err != nil || bytes == 0 {
		return nil, err
	}
	block := make([]byte, blockBytes)
	err = s.read(ctx, number, 0, block)
	return block[:min(bytes, blockBytes)], err
}

func (s *Store) find(path string) (number uint64, bytes int64, err error) {
	at := entry{inode: rootInode}
	for name := range strings.SplitSeq(path, "/") {
		if at, err = s.lookup(at.inode, name); err != nil || at.inode == 0 {
			return 0, 0, cmp.Or(err, os.ErrNotExist)
		}
	}
	err = s.viewInode(at.inode, func(n *inode) error {
		bytes = int64(n.size)
		return nil
	})
	return at.inode, bytes, err
}

func (s *Store) lookup(dir uint64, name string) (e entry, err error) {
	err = s.peekInode(dir, func(n *inode) error {
		names, err := n.listing()
		e = names[name]
		return err
	})
	return e, err
}

func (s *Store) list(dir uint64) (names map[string]entry, err error) {
	err = s.viewInode(dir, func(n *inode) error {
		shared, err := n.listing()
		names = maps.Clone(shared)
		return err
	})
	return names, err
}

// origin is what a new mount starts from.
type origin struct {
	lastInode uint64
	usedBytes int64
	orphans   []uint64
	hints     map[string]hint
}

func (s *Store) origin() (o origin, err error) {
	err = s.view(func(st *state) error {
		o = origin{lastInode: st.LastInode, usedBytes: st.UsedBytes, orphans: slices.Sorted(maps.Keys(st.Orphans)), hints: st.hints}
		return nil
	})
	return o, err
}
