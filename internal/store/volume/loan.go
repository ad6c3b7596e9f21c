package volume

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"tidewell/internal/store/statefile"
	"tidewell/internal/store/volume/cow"
)

// Volumes on one disk share blocks by hard links, so either can be deleted first. Beside blocks.N there may be:
//
//	borrowed.N.I  another volume's block file, or the Stock. The checkpoint says which slots are read from there
//	lent.N.X      slots of blocks.N that must stay as they are, for as long as this file has another name:
//	owed.N.X      that name, with each borrower
const (
	lentPrefix, owedPrefix = "lent", "owed"
	lentFormat             = statefile.Format("tidewell lent slots 1")
)

func borrowedPath(dir string, generation uint64, loan int) string {
	return filepath.Join(dir, fmt.Sprintf("borrowed.%d.%d", generation, loan))
}

func notePath(dir, prefix string, generation uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%s.%d.%s", prefix, generation, rand.Text()))
}

// filesOf lists the paths of a generation's files whose names have a prefix.
func filesOf(dir string, generation uint64, prefix string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if fields := strings.Split(e.Name(), "."); len(fields) > 1 && fields[1] == fmt.Sprint(generation) && strings.HasPrefix(fields[0], prefix) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}

// removeGeneration must never empty a file, which may have other names.
func removeGeneration(dir string, generation uint64) error {
	paths, err := filesOf(dir, generation, "")
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// borrow opens the files of a new state's loans.
func (st *state) borrow(dir string, loans [][]byte) error {
	for i, slots := range loans {
		file, err := openBlocks(borrowedPath(dir, st.Generation, i))
		if err != nil {
			return err
		}
		st.file.Borrow(cow.Loan{File: file, Slots: slots})
	}
	st.borrowed = loans
	return nil
}

// readLent returns the slots of each loan that still has a borrower, and forgets the others.
func readLent(dir string, generation uint64) (loans [][]byte, _ error) {
	paths, err := filesOf(dir, generation, lentPrefix)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 {
			_ = os.Remove(path) // or else the next time
			continue
		}
		var slots []byte
		if err := lentFormat.Load(path, &slots); errors.Is(err, statefile.ErrDamaged) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		} else if err != nil {
			return nil, err
		}
		loans = append(loans, slots)
	}
	return loans, err
}

// settleLoans frees what only a deleted lender or borrower had. It needs saving.
func (s *Store) settleLoans() error {
	var st *state
	if err := s.view(func(now *state) error { st = now; return nil }); err != nil || st.file == nil {
		return err
	}
	st.file.TrimLoans()
	if !st.file.HasLent() {
		return nil
	}
	lent, err := readLent(s.dir, st.Generation)
	if err != nil {
		_ = s.report(err)
		return nil // the slots stay lent
	}
	return s.view(func(st *state) error { st.file.SetLent(lent...); return nil })
}

// Lend durably makes an offer for Adopt in dir, on the same disk: the volume as it was at a point other than 0. It copies no block, and may be repeated.
func (s *Store) Lend(index uint64, dir string) error {
	s.saving.Lock() // so the point's slots stay, even if it is dropped
	defer s.saving.Unlock()
	if _, err := loadCheckpoint(dir); err == nil { // a record may count on it
		return nil
	}
	var st *state
	var p point
	err := s.view(func(now *state) (err error) {
		st = now
		p, err = st.history.find(index)
		return err
	})
	if err == nil {
		err = s.lend(st, p, dir)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("lend volume: %w", s.report(err)), os.RemoveAll(dir))
	}
	return nil
}

func (s *Store) lend(st *state, p point, dir string) error {
	offer := checkpoint{Summary: summary{
		Table: p.Summary.Table, Births: p.Summary.Births, LastInode: p.Summary.LastInode, UsedBytes: p.Summary.UsedBytes, Orphans: p.Summary.Orphans,
	}}
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.WriteFile(blocksPath(dir, 0), nil, 0o600), statefile.SyncDir(filepath.Dir(dir))); err != nil {
		return err
	}
	own, err := st.file.OwnSlots(p.Reach)
	if err != nil {
		return err
	}
	owed, err := filesOf(s.dir, st.Generation, owedPrefix)
	for _, path := range owed {
		err = errors.Join(err, os.Link(path, notePath(dir, owedPrefix, 0)))
	}
	for i := range st.borrowed {
		err = errors.Join(err, os.Link(borrowedPath(s.dir, st.Generation, i), borrowedPath(dir, 0, i)))
	}
	note := notePath(dir, owedPrefix, 0)
	err = errors.Join(err,
		s.view(func(st *state) error { st.file.AddLent(own); return nil }),
		os.Link(blocksPath(s.dir, st.Generation), borrowedPath(dir, 0, len(st.borrowed))),
		lentFormat.Save(note, own), os.Link(note, notePath(s.dir, lentPrefix, st.Generation)), statefile.SyncDir(s.dir))
	if err != nil {
		return err
	}
	if err := st.file.Sync(); err != nil { // which may have dropped dirty pages
		return s.change(func(*state) error { return err })
	}
	offer.Borrowed = append(slices.Clone(st.borrowed), own)
	return offer.save(dir)
}

// Adopt durably makes an empty volume what Lend has left in dir, as of an index of its own log. It skips and fails as Apply does.
func (s *Store) Adopt(index uint64, dir string) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	return s.change(func(st *state) error {
		if index <= st.Index {
			return nil
		}
		offer, err := loadCheckpoint(dir)
		if errors.Is(err, fs.ErrNotExist) || st.file != nil {
			return fmt.Errorf("%w: this node has not lent it its first blocks", ErrCorrupt)
		} else if err := errors.Join(err, os.MkdirAll(s.dir, 0o700), removeGeneration(s.dir, 0)); err != nil {
			return err
		}
		paths, err := filesOf(dir, 0, "")
		for _, path := range paths {
			err = errors.Join(err, os.Link(path, filepath.Join(s.dir, filepath.Base(path))))
		}
		if err := errors.Join(err, statefile.SyncDir(s.dir), statefile.SyncDir(filepath.Dir(s.dir))); err != nil {
			return err
		}
		// With the lender's index it would skip its own batches. The blocks' dates are of that log too.
		offer.Summary.Index, offer.Summary.Undated = index, index
		if err := offer.save(s.dir); err != nil {
			return err
		}
		if st, err = loadState(s.dir, s.opts); err == nil {
			s.state, s.savedIndex = st, index
		}
		return err
	})
}
