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
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/damage"
)

// Limits on a path. A tar name may be a megabyte long, and each folder in it costs a walk from the top.
// These also leave room for the store's own path within the kernel's 4096 bytes.
const (
	maxPathBytes = 3072
	MaxPathDepth = 128
)

const (
	// maxFolderNameBytes bounds the paths of all folders together, which are kept in memory.
	maxFolderNameBytes = 64 << 20
	// maxStreamBytes bounds the work of decompressing, as headers count for nothing else.
	maxStreamBytes = 2 * MaxUnpackedBytes
	maxWindowBytes = 128 << 20
)

var errLongPath = fmt.Errorf("the path is over %d bytes long or %d folders deep", maxPathBytes, MaxPathDepth)

var errTooLarge = fmt.Errorf("%w: over %d GiB or %d files unpacked", ErrInvalid, MaxUnpackedBytes>>30, MaxEntries)

// Unpack extracts a compressed archive into dir, which it creates. Nothing can be
// written outside dir, by name or through a link. Files belong to the caller and
// are readable by all; devices and set-id bits are dropped. Modification times
// come from the archive alone, because a process image identifies a mapped file
// by them and must match on every node.
func Unpack(archive io.Reader, dir string) error {
	return unpackWith(archive, dir, nil, loans{}, (*unpacker).extract)
}

// unpackWith hands each entry whose name is safe to take.
func unpackWith(archive io.Reader, dir string, room *room, loans loans, take func(u *unpacker, name string, header *tar.Header, content io.Reader) error) error {
	decoder, err := zstd.NewReader(archive, zstd.WithDecoderMaxWindow(maxWindowBytes))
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

	u := unpacker{root: root, room: room, loans: loans, folders: map[string]time.Time{".": time.Unix(0, 0)}}
	defer func() { _ = u.open.Close() }()
	stream := &io.LimitedReader{R: decoder, N: maxStreamBytes}
	entries, bytesLeft := tar.NewReader(stream), int64(MaxUnpackedBytes)
	for count := 0; ; count++ {
		header, err := entries.Next()
		if stream.N == 0 {
			return errTooLarge
		}
		if errors.Is(err, io.EOF) {
			return u.finishFolders()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		// A folder's or a link's size may be negative.
		if bytesLeft -= max(header.Size, 0); bytesLeft < 0 || max(count, len(u.folders)) >= MaxEntries {
			return errTooLarge
		}
		if header.ModTime = time.Unix(0, app.ClampedNanos(header.ModTime)); header.ModTime.After(u.newest) {
			u.newest = header.ModTime
		}
		name := path.Clean(header.Name)
		if err = CheckPath(name); err == nil {
			err = room.takeEntry(header.Size)
		}
		if err == nil {
			name = strings.Clone(name) // a slice would keep all of the header's name
			loans.noteTime(name, header)
			err = take(&u, name, header, room.reading(entries))
		}
		if errors.Is(err, ErrNoRoom) || damage.Unsure(err) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: unpack %.200q: %w", ErrInvalid, name, err)
		}
	}
}

type unpacker struct {
	root      *os.Root
	room      *room
	loans     loans
	open      *os.File // the folder of the last loan
	openName  string
	newest    time.Time            // of any entry, for the folders that have no time
	nameBytes int                  // of the folders
	folders   map[string]time.Time // made so far; their times are set last, as entries change them
}

// CheckPath reports whether a bundle can hold a clean, relative path.
func CheckPath(name string) error {
	if !filepath.IsLocal(name) {
		return errors.New("the path leaves the app's folder")
	}
	if len(name) > maxPathBytes || strings.Count(name, "/") > MaxPathDepth {
		return errLongPath
	}
	return nil
}

// isDeepest reports whether a path has as many folders above it as are allowed. Releases before level 8 refuse it.
func isDeepest(name string) bool { return strings.Count(name, "/") == MaxPathDepth }

func (u *unpacker) extract(name string, header *tar.Header, content io.Reader) error {
	if err := u.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	if source, isLoan := u.loans.source(header); isLoan {
		return u.borrow(name, source)
	}
	switch header.Typeflag {
	case tar.TypeDir:
		err := u.makeFolder(name)
		u.folders[name] = header.ModTime
		return err
	case tar.TypeSymlink:
		return u.writeLink(name, header)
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
	} else if isDeepest(name) {
		return errLongPath
	}
	if err := u.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	if u.nameBytes += len(name); u.nameBytes > maxFolderNameBytes {
		return fmt.Errorf("the folders' paths take over %d MiB together", maxFolderNameBytes>>20)
	}
	if err := u.room.takeEntry(0); err != nil {
		return err
	}
	u.folders[strings.Clone(name)] = time.Unix(0, 0)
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

func (u *unpacker) writeLink(name string, header *tar.Header) error {
	folder, err := u.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := u.root.Symlink(header.Linkname, name); err != nil {
		return err
	}
	modified := unix.NsecToTimespec(header.ModTime.UnixNano())
	return unix.UtimesNanoAt(int(folder.Fd()), path.Base(name), []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW)
}

func (u *unpacker) finishFolders() error {
	for name, modified := range u.folders {
		if modified.Unix() == 0 {
			modified = u.newest
		}
		if err := errors.Join(u.root.Chmod(name, 0o755), u.root.Chtimes(name, modified, modified)); err != nil {
			return fmt.Errorf("unpack %q: %w", name, err)
		}
	}
	return nil
}
