package image

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

const (
	manifestSuffix = ".image"
	hotSuffix      = ".hot"
	layerSuffix    = ".layer"
)

func formatName(n uint64) string { return fmt.Sprintf("%016x", n) }

func newName() string { return formatName(rand.Uint64()) }

func isName(s string) bool {
	n, err := strconv.ParseUint(s, 16, 64)
	return err == nil && formatName(n) == s
}

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

// folder is a part's folder, locked against deletions.
type folder struct {
	*os.File
	sectorBytes int // what direct reads must be aligned to
}

func openFolder(dir string) (*folder, error) {
	file, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	f := &folder{File: file, sectorBytes: PageSize}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), unix.LOCK_SH)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}

// learnSector asks how finely the folder's files can be read. Smaller reads are faster faults.
func (f *folder) learnSector(file *os.File) {
	var st unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &st)
	if align := int(st.Dio_offset_align); err == nil && align > 0 && align < PageSize {
		f.sectorBytes = align
	}
}

// tryExclusive reports whether nobody else uses the folder, and then keeps them out.
// If somebody does, f has lost its own lock too.
func (f *folder) tryExclusive() bool {
	return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
}

func (f *folder) path(name string) string { return filepath.Join(f.Name(), name) }

func (f *folder) close() {
	if f != nil {
		// A child between fork and exec has a copy of the descriptor, so closing is not enough.
		_ = unix.Flock(int(f.Fd()), unix.LOCK_UN)
		f.Close()
	}
}

// makeFolder durably creates dir and its parents, for their owner alone.
func makeFolder(dir string) error {
	err := os.Mkdir(dir, 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeFolder(filepath.Dir(dir)); err == nil {
			err = os.Mkdir(dir, 0o700)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return statefile.SyncDir(filepath.Dir(dir))
}

// openDirect bypasses the page cache where the file system can. It avoids os.OpenFile,
// which spends five system calls on learning that a file cannot be polled.
func openDirect(path string, flags int) (*os.File, error) {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		fd, err = unix.Open(path, flags&^unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// openSized opens a file for reading if its size is within the bounds.
func openSized(path string, leastBytes, mostBytes int) (*os.File, int, error) {
	f, err := openDirect(path, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return nil, 0, err
	}
	info, err := f.Stat()
	if err == nil && (info.Size() < int64(leastBytes) || info.Size() > int64(mostBytes) || info.Size()%PageSize != 0) {
		err = fmt.Errorf("%s has the wrong size, %d bytes", path, info.Size())
	}
	if err != nil {
		f.Close()
		return nil, 0, err
	}
	return f, int(info.Size()), nil
}

// openPadded opens a file that was written with that many bytes.
func openPadded(path string, bytes int) (*os.File, error) {
	size := roundUp(bytes, PageSize)
	f, _, err := openSized(path, size, size)
	return f, err
}

func readWhole(path string, mostBytes int) ([]byte, error) {
	f, size, err := openSized(path, 1, mostBytes)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	b := alignedBytes(size)
	_, err = readAt(f, b, 0)
	return b, err
}

func readAt(f *os.File, into []byte, offset int) (n int, err error) {
	err = statefile.Reread(func() (err error) {
		n, err = f.ReadAt(into, int64(offset))
		return err
	})
	return n, err
}
