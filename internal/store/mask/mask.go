// Package mask hides that a folder's files are hard links. Each link that is made or removed changes a file's ctime under
// all its names, and a lock holds under all of them. So a second folder has a file with no blocks for each, and an overlay
// of the two shows that one's inode and times with the other's content. See journal/design/shared-release-files.md.
package mask

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// FolderName is that of the masks, beside the folder that they mask.
	FolderName = "masks"
	spareName  = "spare-mask"

	// A copy of the disk that drops the masks' attribute drops the folder's too, so that they are not taken for content.
	folderAttribute = "trusted.tidewell.masked"
	maskAttribute   = "trusted.overlay.metacopy"

	makers = 8
)

// Mark says that dir is to be shown only under its masks, which Update makes.
func Mark(dir string) error { return unix.Setxattr(dir, folderAttribute, nil, 0) }

// Of returns the folder to lay over dir, if it has been marked.
func Of(dir string) (masks string, isMarked bool) {
	_, err := unix.Getxattr(dir, folderAttribute, nil)
	return filepath.Join(filepath.Dir(dir), FolderName), err == nil
}

// TimeOf returns when a file of dir was modified, as an app is to see it, or zero.
func TimeOf(dir, name string) time.Time {
	if masks, isMasked := Of(dir); isMasked {
		if info, err := os.Lstat(filepath.Join(masks, name)); err == nil {
			return info.ModTime()
		}
	}
	if info, err := os.Lstat(filepath.Join(dir, name)); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

// Dated returns info with another time.
func Dated(info fs.FileInfo, modified time.Time) fs.FileInfo { return dated{info, modified} }

type dated struct {
	fs.FileInfo
	modified time.Time
}

func (d dated) ModTime() time.Time { return d.modified }

// Update makes the masks of a marked folder that are missing or wrong, and those of the files that have been replaced.
// times overrules the files' own. It reports whether it has made any. The caller syncs them.
func Update(dir string, replaced []string, times map[string]time.Time) (changed bool, err error) {
	masks, isMarked := Of(dir)
	if !isMarked {
		return false, nil
	}
	_, err = os.Lstat(masks)
	u := &update{dir: dir, masks: masks, replaced: replaced, times: times, isNew: errors.Is(err, fs.ErrNotExist)}
	u.spare = filepath.Join(filepath.Dir(masks), spareName)
	if u.isNew {
		return true, u.makeAll()
	}
	u.others.SetLimit(0) // there is one spare
	err = u.folder(".")
	return u.changed, err
}

type update struct {
	dir, masks     string
	spare          string // where masks are made, since one that is half made would show zeros
	replaced       []string
	times          map[string]time.Time
	isNew, changed bool
	// others take whole folders, since files that are made in one wait for each other.
	others errgroup.Group
}

func (u *update) makeAll() error {
	if err := os.RemoveAll(u.spare); err != nil {
		return err
	}
	masks := u.masks
	u.masks = u.spare
	u.others.SetLimit(makers)
	if err := cmp.Or(u.folder("."), u.others.Wait()); err != nil {
		return err
	}
	return os.Rename(u.spare, masks)
}

func (u *update) folder(name string) error {
	path := filepath.Join(u.masks, name)
	entries, err := os.ReadDir(filepath.Join(u.dir, name))
	err = cmp.Or(err, os.MkdirAll(path, 0o755))
	for _, entry := range entries {
		switch inner := filepath.Join(name, entry.Name()); {
		case err != nil:
			return err
		case entry.Type().IsRegular():
			err = u.file(inner, entry)
		case entry.IsDir():
			err = os.MkdirAll(filepath.Join(u.masks, inner), 0o755) // before this folder's time is set
			if err == nil && !u.others.TryGo(func() error { return u.folder(inner) }) {
				err = u.folder(inner)
			}
		}
	}
	folder, statErr := os.Lstat(filepath.Join(u.dir, name))
	if err = cmp.Or(err, statErr); err != nil || looksLike(path, folder) {
		return err
	}
	return dress(path, folder)
}

func (u *update) file(name string, entry fs.DirEntry) error {
	file, err := entry.Info()
	if modified, given := u.times[name]; given {
		file = Dated(file, modified)
	}
	switch path := filepath.Join(u.masks, name); {
	case err != nil:
		return err
	case u.isNew:
		return write(path, file)
	case !fits(path, file) || slices.Contains(u.replaced, name):
		u.changed = true
		if err := cmp.Or(os.RemoveAll(u.spare), write(u.spare, file)); err != nil {
			return err
		}
		return os.Rename(u.spare, path)
	}
	return nil
}

func fits(path string, file fs.FileInfo) bool {
	_, err := unix.Lgetxattr(path, maskAttribute, nil)
	return err == nil && looksLike(path, file)
}

func looksLike(path string, file fs.FileInfo) bool {
	found, err := os.Lstat(path)
	return err == nil && found.Mode() == file.Mode() && found.ModTime().Equal(file.ModTime()) && (file.IsDir() || found.Size() == file.Size())
}

func write(path string, file fs.FileInfo) error {
	made, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fsetxattr(int(made.Fd()), maskAttribute, nil, 0), made.Truncate(file.Size()), made.Close(), dress(path, file))
}

func dress(path string, file fs.FileInfo) error {
	return errors.Join(os.Chmod(path, file.Mode().Perm()), os.Chtimes(path, file.ModTime(), file.ModTime()))
}
