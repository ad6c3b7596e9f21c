// Package disk is the file system as replicated logs see it: the real one, and
// one in memory that can fail any call and lose power.
package disk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
	"tidewell/internal/store/statefile"
)

// FS is a file system. A change to a folder is durable after SyncDir.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// Create makes an empty file, or empties an existing one.
	Create(path string) (File, error)
	// MkdirAll makes a folder and its missing parents.
	MkdirAll(path string) error
	// List returns the sorted names in a folder.
	List(dir string) ([]string, error)
	Rename(from, to string) error
	// Swap exchanges two existing files or folders in one step.
	Swap(a, b string) error
	RemoveAll(path string) error
	SyncDir(dir string) error
}

// File is an open file. A write is durable after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
}

// ReadAll returns a file's whole content.
func ReadAll(f File) ([]byte, error) { return ReadInto(new(bytes.Buffer), f) }

// ReadInto is ReadAll into the memory of buf, whose content it drops.
func ReadInto(buf *bytes.Buffer, f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	buf.Reset()
	buf.Grow(int(size))
	data := buf.AvailableBuffer()[:size:size]
	_, err = f.ReadAt(data, 0)
	return data, err
}

// WriteFile durably replaces a file, all at once.
func WriteFile(fsys FS, path string, data []byte) error {
	aside := path + ".new"
	f, err := fsys.Create(aside)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(aside, path)
	}
	if err != nil {
		_ = fsys.RemoveAll(aside) // it only takes room
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// OS is the real file system.
type OS struct {
	Pace *pace.Scheduler // frees large files; may be nil
}

type osFile struct{ *os.File }

// openFile bypasses os.OpenFile, which spends several calls on offering the file to the poller.
func openFile(path string, flags int) (File, error) {
	for {
		fd, err := unix.Open(path, flags|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
		if err == nil {
			return osFile{os.NewFile(uintptr(fd), path)}, nil
		}
		if err != unix.EINTR {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// Open implements FS.
func (OS) Open(path string) (File, error) { return openFile(path, 0) }

// Create implements FS.
func (OS) Create(path string) (File, error) { return openFile(path, unix.O_CREAT|unix.O_TRUNC) }

// MkdirAll implements FS.
func (OS) MkdirAll(path string) error { return os.MkdirAll(path, 0o700) }

// List implements FS.
func (OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Rename implements FS.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// Swap implements FS.
func (OS) Swap(a, b string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: a, New: b, Err: err}
	}
	return nil
}

// RemoveAll implements FS.
func (o OS) RemoveAll(path string) error { return o.Pace.RemoveAll(path) }

// SyncDir implements FS.
func (OS) SyncDir(dir string) error { return statefile.SyncDir(dir) }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Sync() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); err == nil {
			return nil
		} else if err != unix.EINTR {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
