package site

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/stack/bundle"
)

var errDamaged = errors.New("the file is not as it was deployed")

// file gives out no byte before it has checked the block that holds it.
type file struct {
	*io.SectionReader
	site  Files
	name  string
	entry bundle.Entry
	disk  *os.File
	// data is the block that was last read, unless that failed.
	block int64
	data  []byte
}

// open gives fs.ErrNotExist only if the site has no such file to show, which the disk has no say in.
func (f Files) open(name string) (*file, error) {
	name, entry, found := f.Listing.Find(name)
	if !found || entry.IsFolder || app.IsHiddenInSite(name) {
		return nil, fs.ErrNotExist
	}
	opened := &file{site: f, name: name, entry: entry, data: make([]byte, 0, min(entry.Size, bundle.BlockBytes))}
	opened.SectionReader = io.NewSectionReader(opened, 0, entry.Size)
	if entry.Size > 0 && opened.load(0) != nil { // while the status can still tell
		opened.Close()
		return nil, errDamaged
	}
	return opened, nil
}

func (f *file) Close() {
	_ = f.disk.Close() // which may be nil
	f.disk = nil
}

func (f *file) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= f.entry.Size {
			return n, io.EOF
		} else if err := f.load(at / bundle.BlockBytes); err != nil {
			return n, err
		}
		n += copy(p[n:], f.data[at%bundle.BlockBytes:])
	}
	return n, nil
}

func (f *file) load(block int64) error {
	if f.block == block && len(f.data) > 0 {
		return nil
	}
	if err := f.read(block); err == nil || damage.IsShortage(err) {
		return err
	}
	f.Close()
	f.site.Mend()
	return f.read(block)
}

func (f *file) read(block int64) (err error) {
	if f.data = f.data[:0]; f.disk == nil {
		if f.disk, err = os.OpenInRoot(f.site.Dir, f.name); err != nil {
			return err
		}
	}
	offset := block * bundle.BlockBytes
	data := f.data[:min(f.entry.Size-offset, bundle.BlockBytes)]
	if _, err = f.disk.ReadAt(data, offset); errors.Is(err, io.EOF) {
		return errDamaged
	} else if err != nil || !f.entry.Has(block, data) {
		return cmp.Or(err, errDamaged)
	}
	f.block, f.data = block, data
	return nil
}
