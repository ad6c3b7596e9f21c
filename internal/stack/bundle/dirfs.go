package bundle

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// DirFS is like os.DirFS, but has all that is packed: also the names that are not UTF-8.
type DirFS string

func (d DirFS) Open(name string) (fs.File, error)      { return within(d, name, os.Open) }
func (d DirFS) Stat(name string) (fs.FileInfo, error)  { return within(d, name, os.Stat) }
func (d DirFS) Lstat(name string) (fs.FileInfo, error) { return within(d, name, os.Lstat) }
func (d DirFS) ReadLink(name string) (string, error)   { return within(d, name, os.Readlink) }

// ReadDir opens only a folder: opening a named pipe would wait for its writer.
func (d DirFS) ReadDir(name string) ([]fs.DirEntry, error) { return within(d, name, os.ReadDir) }

func within[T any](d DirFS, name string, call func(string) (T, error)) (none T, _ error) {
	if !fs.ValidPath(strings.ToValidUTF8(name, "_")) {
		return none, &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	return call(filepath.Join(string(d), name))
}
