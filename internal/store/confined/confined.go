// Package confined lists the folders of a tree that a tenant can write to.
package confined

import (
	"io/fs"
	"os"
	"syscall"
)

// FS is root.FS, but for never waiting on a named pipe that stands where a folder is expected.
func FS(root *os.Root) fs.StatFS { return tree{root} }

type tree struct{ root *os.Root }

func (t tree) Stat(name string) (fs.FileInfo, error) { return t.root.Stat(name) }

func (t tree) Open(name string) (fs.File, error) {
	file, err := t.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	return file, nil
}
