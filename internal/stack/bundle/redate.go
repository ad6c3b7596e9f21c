package bundle

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"time"

	"tidewell/internal/store/mask"
)

// DatedAfter returns a bundle like next in which each file that differs from current's is newer. next may have kept the times of
// a release that current has replaced meanwhile, and a server would then tell browsers that current's file is still good.
func (s *Store) DatedAfter(ctx context.Context, next, current string, heldBytes int64) (string, error) {
	currentDir, ok := s.Dir(current)
	if !ok || next == current {
		return next, nil
	}
	files, err := s.OpenFiles(next)
	if err != nil {
		return "", err
	}
	defer files.Close()
	items, err := listTree(ctx, Tree{Root: files})
	if err != nil {
		return "", err
	}
	times, folders := map[string]time.Time{}, plainFolders(items, currentDir)
	for _, it := range items {
		if !it.entry.Type().IsRegular() || !folders[path.Dir(it.name)] {
			continue
		}
		own, _ := it.entry.Info()
		theirs, err := os.Lstat(filepath.Join(currentDir, it.name))
		if err != nil || !theirs.Mode().IsRegular() || os.SameFile(own, theirs) {
			continue
		}
		if was := mask.TimeOf(currentDir, it.name); !mask.TimeOf(files.Name(), it.name).After(was) && !hasContentOf(files, it.name, filepath.Join(currentDir, it.name)) {
			times[it.name] = was.Add(time.Second)
		}
	}
	if len(times) == 0 {
		return next, nil
	}
	digest, err := s.withTimes(ctx, next, current, times, heldBytes)
	if err != nil {
		return "", fmt.Errorf("date the changed files: %w", err)
	}
	return digest, nil
}

func (s *Store) withTimes(ctx context.Context, digest, after string, times map[string]time.Time, heldBytes int64) (string, error) {
	work, err := s.Scratch()
	if err != nil {
		return "", err
	}
	defer s.Discard(work)
	if err := s.Extract(ctx, digest, work); err != nil {
		return "", err
	}
	root, err := os.OpenRoot(work)
	if err != nil {
		return "", err
	}
	defer root.Close()
	for name, modified := range times {
		if err := root.Chtimes(name, modified, modified); err != nil {
			return "", err
		}
	}
	return s.ReceiveTree(ctx, Tree{Root: root, After: after}, heldBytes)
}
