package bundle

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A tar name may be a megabyte long, and each folder in it costs a walk from the top.
// These also leave room for the store's own path within the kernel's 4096 bytes.
const maxPathBytes, maxPathDepth = 3072, 128

// Unpack extracts a compressed archive into dir, which it creates. Nothing can be
// written outside dir, by name or through a link. Files belong to the caller and
// are readable by all; devices and set-id bits are dropped. Modification times
// come from the archive alone, because a process image identifies a mapped file
// by them and must match on every node.
func Unpack(archive io.Reader, dir string) error {
	return unpackWith(archive, dir, (*unpacker).extract)
}

// unpackWith hands each entry whose name is safe to take.
func unpackWith(archive io.Reader, dir string, take func(u *unpacker, name string, header *tar.Header, content io.Reader) error) error {
	decoder, err := zstd.NewReader(archive, zstd.WithDecoderMaxWindow(128<<20))
	if err != nil {
		return fmt.Errorf("unpack release: %w", err)
	}
	defer decoder.Close()
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return fmt.Errorf("unpack release: %w", err)
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return fmt.Errorf("unpack release: %w", err)
	}
	defer root.Close()

	u := unpacker{root: root, folders: map[string]time.Time{".": time.Unix(0, 0)}}
	entries, bytesLeft := tar.NewReader(decoder), int64(MaxUnpackedBytes)
	for count := 0; ; count++ {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return u.finishFolders()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if bytesLeft -= header.Size; bytesLeft < 0 || max(count, len(u.folders)) >= MaxEntries {
			return fmt.Errorf("%w: over %d GiB or %d files unpacked", ErrInvalid, MaxUnpackedBytes>>30, MaxEntries)
		}
		name := path.Clean(header.Name)
		if err = checkName(name); err == nil {
			err = take(&u, name, header, entries)
		}
		if err != nil {
			return fmt.Errorf("%w: unpack %.200q: %w", ErrInvalid, header.Name, err)
		}
	}
}

type unpacker struct {
	root    *os.Root
	folders map[string]time.Time // made so far; their times are set last, as entries change them
}

func checkName(name string) error {
	if !filepath.IsLocal(name) {
		return errors.New("the path leaves the app's folder")
	}
	if len(name) > maxPathBytes || strings.Count(name, "/") >= maxPathDepth {
		return fmt.Errorf("the path is over %d bytes long or %d folders deep", maxPathBytes, maxPathDepth)
	}
	return nil
}

func (u *unpacker) extract(name string, header *tar.Header, content io.Reader) error {
	if err := u.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	switch header.Typeflag {
	case tar.TypeDir:
		err := u.makeFolder(name)
		u.folders[name] = header.ModTime
		return err
	case tar.TypeSymlink:
		return u.root.Symlink(header.Linkname, name)
	case tar.TypeLink:
		return u.root.Link(path.Clean(header.Linkname), name)
	case tar.TypeReg:
		return u.writeFile(name, header, content)
	}
	return nil
}

func (u *unpacker) makeFolder(name string) error {
	if _, made := u.folders[name]; made {
		return nil
	}
	if err := u.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	u.folders[name] = time.Unix(0, 0)
	return u.root.MkdirAll(name, 0o755)
}

func fileMode(header *tar.Header) fs.FileMode {
	if header.Mode&0o111 != 0 {
		return 0o755
	}
	return 0o644
}

func (u *unpacker) writeFile(name string, header *tar.Header, content io.Reader) error {
	mode := fileMode(header)
	file, err := u.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Chmod(mode), file.Close(), u.root.Chtimes(name, header.ModTime, header.ModTime))
}

func (u *unpacker) finishFolders() error {
	for name, modified := range u.folders {
		if err := errors.Join(u.root.Chmod(name, 0o755), u.root.Chtimes(name, modified, modified)); err != nil {
			return fmt.Errorf("unpack %q: %w", name, err)
		}
	}
	return nil
}
