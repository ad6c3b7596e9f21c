package bundle

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewell/internal/store/confined"
)

// Pack writes dir as a compressed archive, without the paths that match the
// .gitignore-style patterns in exclude. Links are stored, never followed. The
// same files with the same times always give the same bytes. Any of folders that
// would be missing is added, empty.
func Pack(w io.Writer, dir string, exclude []string, folders ...string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return fmt.Errorf("pack folder: %w", err)
	}
	defer root.Close()
	bytesLeft := int64(MaxUnpackedBytes)
	return Write(w, func(archive *tar.Writer) error {
		missing := withParents(folders)
		err := walk(root, exclude, func(name string, entry fs.DirEntry) error {
			delete(missing, name)
			return packEntry(archive, nil, root, name, name, entry, &bytesLeft)
		})
		for _, name := range slices.Sorted(maps.Keys(missing)) {
			err = cmp.Or(err, archive.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: 0o755, ModTime: time.Unix(0, 0)}))
		}
		return err
	})
}

// walk visits, in order, what the patterns do not leave out.
func walk(root *os.Root, exclude []string, visit func(name string, entry fs.DirEntry) error) error {
	rules, err := parseIgnore(exclude)
	if err != nil {
		return err
	}
	return fs.WalkDir(confined.FS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case name == "." || !rules.leaveOut(name, entry.IsDir()):
			return visit(name, entry)
		case entry.IsDir():
			return fs.SkipDir
		}
		return nil
	})
}

// Write writes to w a compressed archive of whatever fill adds.
func Write(w io.Writer, fill func(*tar.Writer) error) error {
	return writeFrames(w, func(archive *tar.Writer, _ *frames) error { return fill(archive) })
}

func writeFrames(w io.Writer, fill func(*tar.Writer, *frames) error) error {
	compressor, err := zstd.NewWriter(w)
	if err != nil {
		return fmt.Errorf("pack archive: %w", err)
	}
	archive := tar.NewWriter(compressor)
	if err = fill(archive, &frames{compressor, w}); err == nil {
		err = archive.Close()
	}
	if err := errors.Join(err, compressor.Close()); err != nil {
		return fmt.Errorf("pack archive: %w", err)
	}
	return nil
}

// packEntry cuts f, unless it is nil, around a large file of a package.
func packEntry(archive *tar.Writer, f *frames, root *os.Root, name, as string, entry fs.DirEntry, bytesLeft *int64) error {
	if err := CheckPath(as); err != nil {
		return fmt.Errorf("%w: %.200q: %w", ErrInvalid, as, err)
	}
	info, err := entry.Info()
	if err != nil {
		return err
	}
	// Real times are kept: web servers build ETags from them, Python checks its bytecode, and Bootsnap its lists of folders.
	header := &tar.Header{Name: as, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime().Truncate(time.Second)}
	switch {
	case entry.IsDir():
		header.Typeflag = tar.TypeDir
		return archive.WriteHeader(header)
	case entry.Type()&fs.ModeSymlink != 0:
		header.Typeflag = tar.TypeSymlink
		if header.Linkname, err = root.Readlink(name); err != nil {
			return err
		}
		return archive.WriteHeader(header)
	case !entry.Type().IsRegular():
		return nil // sockets, pipes and devices mean nothing on another machine
	}
	if *bytesLeft -= info.Size(); *bytesLeft < 0 {
		return errTooLarge
	}
	file, err := root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	header.Typeflag, header.Size = tar.TypeReg, info.Size()
	if header.Size < leastFramedBytes || !isOfPackage(as) {
		f = nil
	}
	if err := cmp.Or(archive.WriteHeader(header), f.cut()); err != nil {
		return err
	}
	if _, err := io.CopyN(archive, file, header.Size); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return f.cut()
}
