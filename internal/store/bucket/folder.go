package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"tidewell/internal/store/statefile"
)

// folder must exist, so that a disk which is not mounted is noticed.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) put(_ context.Context, name string, content io.Reader, _ int64, _ watchdog) error {
	dir := filepath.Dir(f.path(name))
	if _, err := os.Stat(string(f)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(f.path(name), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := io.Copy(file, content); err != nil {
		return err
	}
	err = file.CloseAtomicallyReplace()
	for ; name != "." && err == nil; name = filepath.Dir(name) {
		err = statefile.SyncDir(filepath.Dir(f.path(name)))
	}
	return err
}

func (f folder) get(_ context.Context, name string) (io.ReadCloser, error) {
	file, err := os.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(f))
		return nil, cmp.Or(err, ErrMissing)
	}
	return file, err
}

func (f folder) list(_ context.Context, name string) (entries []Entry, _ error) {
	found, err := os.ReadDir(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(f))
	}
	for _, file := range found {
		if info, err := file.Info(); errors.Is(err, fs.ErrNotExist) || strings.HasPrefix(file.Name(), ".") { // or still being written
			continue
		} else if err != nil {
			return nil, err
		} else if file.IsDir() {
			entries = append(entries, Entry{Name: file.Name()})
		} else {
			entries = append(entries, Entry{file.Name(), info.ModTime()})
		}
	}
	return entries, err
}

func (f folder) remove(_ context.Context, name string) error { return os.RemoveAll(f.path(name)) }

func (f folder) sweep(_ context.Context, name string, before time.Time) error {
	return filepath.Walk(f.path(name), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && strings.HasPrefix(info.Name(), ".") && info.ModTime().Before(before) {
			err = os.Remove(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
