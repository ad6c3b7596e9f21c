package furnish

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"tidewell/internal/app"
)

// walk visits all below top, a folder before its entries. fs.WalkDir would refuse names that are not UTF-8.
func walk(root *os.Root, top, below string, visit func(below string, info fs.FileInfo) error) error {
	entries, err := list(root, top+below)
	for _, info := range entries {
		name := below + "/" + info.Name()
		if err == nil {
			err = visit(name, info)
		}
		if err == nil && info.IsDir() {
			err = walk(root, top, name, visit)
		}
	}
	return err
}

// list leaves out the platform's own folder at the top of a volume.
func list(root *os.Root, name string) ([]fs.FileInfo, error) {
	folder, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	entries, err := folder.Readdir(0)
	return slices.DeleteFunc(entries, func(info fs.FileInfo) bool { return name+"/"+info.Name() == onVolume(app.PersistedDir) }), err
}

func moveEntries(root *os.Root, from, to string) error {
	entries, err := list(root, from)
	for _, info := range entries {
		cut()
		err = cmp.Or(err, root.Rename(from+"/"+info.Name(), to+"/"+info.Name()))
	}
	return err
}

func makeEmpty(root *os.Root, dir string) error {
	return cmp.Or(root.RemoveAll(dir), root.MkdirAll(dir, 0o755))
}

func makeFolderIfFree(root *os.Root, dir string) error {
	if err := root.Mkdir(dir, 0o755); !errors.Is(err, fs.ErrExist) && !isAppsDoing(err) {
		return err
	}
	return nil
}

// clearWay removes what was put aside earlier at a place, or as a file on the way there.
func clearWay(root *os.Root, place string) error {
	for dir := path.Dir(place); path.Dir(dir) != "."; dir = path.Dir(dir) {
		if info, err := root.Lstat(dir); err == nil && !info.IsDir() {
			_ = root.Remove(dir) // or the next step tells
		}
	}
	return cmp.Or(root.MkdirAll(path.Dir(place), 0o755), root.RemoveAll(place))
}

// copyFile makes a new file, link or empty folder.
func copyFile(to *os.Root, toName string, from *os.Root, fromName string, info fs.FileInfo) error {
	if info.IsDir() {
		return to.MkdirAll(toName, 0o755)
	} else if info.Mode().Type() == fs.ModeSymlink {
		target, err := from.Readlink(fromName)
		if err != nil {
			return err
		}
		return to.Symlink(target, toName)
	}
	source, err := from.Open(fromName)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := to.OpenFile(toName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return cmp.Or(err, copied.Close(), to.Chtimes(toName, info.ModTime(), info.ModTime()))
}

const blockBytes = 4096

// needRoom fails before a copy would fill the volume of a version that serves.
func needRoom(data *os.Root, bytes int64, folder string) error {
	top, err := data.Open(".")
	if err != nil {
		return err
	}
	defer top.Close()
	var volume syscall.Statfs_t
	if err := syscall.Fstatfs(int(top.Fd()), &volume); err != nil || int64(volume.Bavail)*volume.Bsize > bytes {
		return err
	}
	return fmt.Errorf("the release's files for %s take %d MiB, so leave them out or raise --disk: %w", folder, bytes>>20+1, syscall.ENOSPC)
}
