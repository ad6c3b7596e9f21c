package volume

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const shippedPageBytes = 8 << 10

// shipper copies the changed pages of a plain data directory to a volume. Nothing tells it
// which pages PostgreSQL has written, so it reads each file whose time has changed.
type shipper struct {
	from, to string
	files    map[string]*shippedFile
}

type shippedFile struct {
	modified time.Time
	sums     map[int]uint64 // by offset
}

func (s *shipper) ship() error {
	before := s.files
	s.files = map[string]*shippedFile{}
	err := fs.WalkDir(os.DirFS(s.from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&fs.ModeSymlink != 0 {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(s.to, name), 0o700)
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		file := before[name]
		if delete(before, name); file == nil {
			file = &shippedFile{sums: map[int]uint64{}}
		}
		if s.files[name] = file; file.modified.Equal(info.ModTime()) {
			return nil
		}
		file.modified = info.ModTime()
		return s.shipPages(name, file.sums)
	})
	for name := range before {
		err = errors.Join(err, unix.Unlink(filepath.Join(s.to, name)))
	}
	return err
}

func (s *shipper) shipPages(name string, sums map[int]uint64) error {
	content, err := os.ReadFile(filepath.Join(s.from, name))
	if err != nil {
		return err
	}
	copied, err := open(filepath.Join(s.to, name), unix.O_WRONLY|unix.O_CREAT)
	if err != nil {
		return err
	}
	err = copied.Truncate(int64(len(content)))
	for at := 0; at < len(content) && err == nil; at += shippedPageBytes {
		page := content[at:min(at+shippedPageBytes, len(content))]
		if sum := xxh3.Hash(page); sums[at] != sum {
			sums[at] = sum
			_, err = copied.WriteAt(page, int64(at))
		}
	}
	return errors.Join(err, copied.Close())
}
