package statefile

import (
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// Birth tells a file from a copy of it. It survives a rename, and also a snapshot of the whole file system.
type Birth struct {
	Inode  uint64 `cbor:"1,keyasint"`
	UnixNs int64  `cbor:"2,keyasint"` // zero where the file system does not record it
}

// BirthOf returns that of the file at path.
func BirthOf(path string) (Birth, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return Birth{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Birth{stat.Ino, stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}, nil
}

// SaveBorn is Save for a value that names the very file that it is in.
func (f Format) SaveBorn(path string, value func(Birth) any) error {
	if err := f.replaceBorn(path, value); err != nil {
		return fmt.Errorf("save %s: %w", f, err)
	}
	return SyncDir(filepath.Dir(path))
}

func (f Format) replaceBorn(path string, value func(Birth) any) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	birth, err := BirthOf(file.Name())
	if err != nil {
		return err
	}
	content, err := f.Encode(value(birth))
	if err != nil {
		return err
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
