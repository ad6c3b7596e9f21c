package bundle

import (
	"cmp"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
)

// Scratch returns a new empty folder on the store's disk, which the caller gives to Discard.
func (s *Store) Scratch() (string, error) {
	return os.MkdirTemp(s.scratch, "work")
}

// Discard removes a folder that nothing writes to any more. What it cannot remove is tried again at the next start.
func (s *Store) Discard(dir string) {
	if err := removeFlat(dir); err != nil {
		slog.Warn("a release's scratch folder was left", "folder", dir, "error", err)
	}
}

// DiscardSlowly is Discard for one that nobody waits for. To free much at once can stall the disk.
func (s *Store) DiscardSlowly(dir string) {
	s.Pace.Empty(dir)
	s.Discard(dir)
}

// removeFlat moves every folder up to the top before it empties it. os.RemoveAll needs a
// descriptor for each level, and a build may nest more levels than the node has.
func removeFlat(top string) (failures error) {
	for folders := []string{top}; len(folders) > 0; {
		dir := folders[len(folders)-1]
		folders = folders[:len(folders)-1]
		entries, err := os.ReadDir(dir)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		for _, entry := range entries {
			if entry.IsDir() {
				moved := filepath.Join(top, rand.Text())
				if err = os.Rename(filepath.Join(dir, entry.Name()), moved); err != nil {
					break
				}
				folders = append(folders, moved)
			}
		}
		if err == nil && dir != top {
			err = os.RemoveAll(dir)
		}
		failures = cmp.Or(failures, err)
	}
	return errors.Join(os.RemoveAll(top), failures)
}
