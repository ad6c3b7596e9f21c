package furnish

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// eachFolder visits top and the folders below it, with all their entries but folders. fs.WalkDir would refuse names that are not UTF-8.
func eachFolder(root *os.Root, top, below string, visit func(below string, entries []fs.FileInfo) error) error {
	entries, err := list(root, top+below)
	if err == nil {
		err = visit(below, slices.DeleteFunc(slices.Clone(entries), fs.FileInfo.IsDir))
	}
	for _, info := range entries {
		if err == nil && info.IsDir() {
			err = eachFolder(root, top, below+"/"+info.Name(), visit)
		}
	}
	return err
}

func list(root *os.Root, name string) ([]fs.FileInfo, error) {
	folder, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return folder.Readdir(0)
}

// copyFile makes a new file or link.
func copyFile(to *os.Root, toName string, from *os.Root, fromName string, info fs.FileInfo) error {
	if info.Mode().Type() == fs.ModeSymlink {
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

// A version tells one content of a file or link from another. It is absent if there is none.
type version struct {
	Size   int64
	Digest string
}

var absent, unknown, inUse = version{}, version{Size: -1}, version{Size: -2}

// versionOf returns unknown for what cannot be read, and inUse for what is being written. A file is read only if it has one of the sizes.
func versionOf(root *os.Root, name string, sizes ...int64) version {
	info, err := root.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return absent
	} else if target, linkErr := root.Readlink(name); linkErr == nil {
		return version{Digest: "link " + digestOf(target)}
	} else if err != nil || !info.Mode().IsRegular() || !slices.Contains(sizes, info.Size()) {
		return unknown
	}
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return unknown
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, file, info.Size()); err != nil {
		return unknown
	} else if isBeingWritten(file, info) {
		return inUse
	}
	return version{info.Size(), hex.EncodeToString(hash.Sum(nil))}
}

// isBeingWritten reports whether a file has changed since before, or is open for writing, as it may be in a version that still runs.
func isBeingWritten(file *os.File, before fs.FileInfo) bool {
	_, leaseErr := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK) // it ends as the file is closed
	now, err := file.Stat()
	return errors.Is(leaseErr, unix.EAGAIN) || err != nil || !now.ModTime().Equal(before.ModTime())
}

func digestOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}
