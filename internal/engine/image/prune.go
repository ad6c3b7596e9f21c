package image

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Prune removes all but the given images from dir. While the folder is in use it does nothing.
func Prune(dir string, opts Options, keep ...Ref) error {
	return prune(dir, opts, func(name string) bool {
		return slices.ContainsFunc(keep, func(r Ref) bool { return r.Name == name })
	})
}

// Drop is Prune for all but the images with these names.
func Drop(dir string, opts Options, names []string) error {
	return prune(dir, opts, func(name string) bool { return !slices.Contains(names, name) })
}

func prune(dir string, opts Options, keep func(name string) bool) error {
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
	if err := f.sweep(opts, keep); err != nil {
		return fmt.Errorf("prune images: %w", err)
	}
	return nil
}

// Listing is a folder as it was before a save.
type Listing struct {
	dir     string
	entries []os.DirEntry
}

// List looks at dir, which may not exist yet.
func List(dir string) (Listing, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return Listing{dir, entries}, err
}

// Names lists the images that were complete.
func (l Listing) Names() (names []string) {
	for _, e := range l.entries {
		if name, isImage := strings.CutSuffix(e.Name(), manifestSuffix); isImage {
			names = append(names, name)
		}
	}
	return names
}

// Discard removes what an image has added since the listing. Nobody may have opened that image; others may be in use.
func (l Listing) Discard(ref Ref) error {
	f, err := openFolder(l.dir)
	if err != nil {
		return fmt.Errorf("discard image: %w", err)
	}
	defer f.close()
	added := map[string]bool{}
	if err := f.addFilesOf(ref.Name, added); err != nil {
		return fmt.Errorf("discard image: %w", err)
	}
	for _, e := range l.entries {
		delete(added, e.Name())
	}
	for name := range added {
		if failure := os.Remove(f.path(name)); !errors.Is(failure, fs.ErrNotExist) { // as most marks do not
			err = errors.Join(err, failure)
		}
	}
	return err
}

// addFilesOf adds the files that an image needs to the set.
func (f *folder) addFilesOf(name string, files map[string]bool) error {
	m, err := readManifest(f.path(name + manifestSuffix))
	if err != nil {
		return err
	}
	maps.Copy(files, m.placement.filesOf(name))
	return nil
}

// filesOf lists the files that the image of that name has, with the marks that it may have.
func (p *placement) filesOf(name string) map[string]bool {
	files := map[string]bool{name + manifestSuffix: true, name + draftSuffix: true, name + looseSuffix: true}
	for _, h := range p.hotFilesOf(name) {
		files[h.fileName()] = true
	}
	for _, l := range p.layers {
		files[l.fileName()] = true
	}
	return files
}

// sweep removes every file that no kept image needs. It needs the exclusive lock, and gives it up.
func (f *folder) sweep(opts Options, keep func(name string) bool) error {
	entries, err := os.ReadDir(f.Name())
	if err != nil {
		return err
	}
	needed := map[string]bool{}
	for _, e := range entries {
		if name, ok := strings.CutSuffix(e.Name(), manifestSuffix); ok && keep(name) {
			if err := f.addFilesOf(name, needed); err != nil {
				return err // its layers are unknown, so all of them stay
			}
		}
	}
	for _, e := range entries {
		if needed[e.Name()] || e.IsDir() {
			continue
		}
		defer opts.Pace.FreeLater(f.path(e.Name()))() // by when a wake can get the lock
		err = errors.Join(err, os.Remove(f.path(e.Name())))
	}
	return errors.Join(err, unix.Flock(int(f.Fd()), unix.LOCK_UN))
}
