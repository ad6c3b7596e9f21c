package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"tidewell/internal/lab/chaos/witness"
)

// scratch is a file in the release's cache folder, which must stay in step with the app's memory.
// It begins as the release's own, and each call renames it. So a boot must find it back in place.
type scratch struct {
	mu    sync.Mutex
	moves int
}

// newScratch returns nil if the release has no cache folder.
func newScratch() *scratch {
	if _, err := os.Stat(filepath.Dir(witness.ScratchFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return &scratch{}
}

func (s *scratch) path() string {
	if s.moves == 0 {
		return witness.ScratchFile
	}
	return fmt.Sprint(witness.ScratchFile, s.moves)
}

// stir describes any damage, and moves the file on.
func (s *scratch) stir() string {
	if s == nil {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.path()
	names, _ := filepath.Glob(witness.ScratchFile + "*")
	content, err := os.ReadFile(old)
	if len(names) != 1 || string(content) != old {
		return fmt.Sprintf("the cache folder has %v, and %s holds %q (%v). ", names, old, content, err)
	}
	s.moves++
	if err := errors.Join(os.Rename(old, s.path()), os.WriteFile(s.path(), []byte(s.path()), 0o644)); err != nil {
		return fmt.Sprintf("the cache folder cannot be written: %v. ", err)
	}
	return ""
}
