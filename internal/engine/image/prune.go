package image

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Prune removes all but the given images from dir. While the folder is in use it does nothing.
func Prune(dir string, keep ...Ref) error {
	f, err := openFolder(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("prune images: %w", err)
	}
	defer f.close()
	if !f.tryExclusive() {
		return nil
	}
	err = f.sweep(func(name string) bool {
		return slices.ContainsFunc(keep, func(r Ref) bool { return r.Name == name })
	})
	if err != nil {
		return fmt.Errorf("prune images: %w", err)
	}
	return nil
}

// sweep removes every file that no kept image needs. It needs the exclusive lock, and gives it up.
func (f *folder) sweep(keep func(name string) bool) error {
	entries, err := os.ReadDir(f.Name())
	if err != nil {
		return err
	}
	needed := map[string]bool{}
	for _, e := range entries {
		name, ok := strings.CutSuffix(e.Name(), manifestSuffix)
		if !ok || !keep(name) {
			continue
		}
		m, err := readManifest(f.path(e.Name()))
		if err != nil {
			return err // its layers are unknown, so all of them stay
		}
		needed[e.Name()] = true
		for _, h := range m.placement.hotFilesOf(name) {
			needed[h.fileName()] = true
		}
		for _, l := range m.placement.layers {
			needed[l.fileName()] = true
		}
	}
	for _, e := range entries {
		if needed[e.Name()] || e.IsDir() {
			continue
		}
		// Freeing a large file takes long. Holding it open puts that off until a wake can get the lock.
		if fd, err := unix.Open(f.path(e.Name()), unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
			defer unix.Close(fd)
		}
		err = errors.Join(err, os.Remove(f.path(e.Name())))
	}
	return errors.Join(err, unix.Flock(int(f.Fd()), unix.LOCK_UN))
}
