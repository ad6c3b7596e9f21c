package bundle

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewell/internal/store/statefile"
)

// A pooled bundle's archive is a folder. Each large frame is a file of the pool, named by its offset in the archive,
// and one more file has the others in a row. It reads as the same bytes.
const (
	splitName, restName = "archive", "rest"
	leastPieceBytes     = 4 << 10
)

// archiveReader reads an archive, be it whole or split.
type archiveReader struct {
	rest   *os.File // or all of it
	dir    string
	pieces []int64 // the offsets of those to come
	piece  *os.File
	offset int64
}

func (s *Store) readArchive(digest string) (*archiveReader, error) {
	whole, err := os.Open(filepath.Join(s.bundles, digest, archiveName))
	if !errors.Is(err, fs.ErrNotExist) {
		return &archiveReader{rest: whole}, err
	}
	r := &archiveReader{dir: filepath.Join(s.bundles, digest, splitName)}
	entries, err := os.ReadDir(r.dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if offset, err := strconv.ParseInt(entry.Name(), 10, 64); err == nil {
			r.pieces = append(r.pieces, offset)
		}
	}
	slices.Sort(r.pieces)
	r.rest, err = os.Open(filepath.Join(r.dir, restName))
	return r, err
}

func (r *archiveReader) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil && len(p) > 0 {
		switch {
		case r.piece != nil:
			if n, err = r.piece.Read(p); errors.Is(err, io.EOF) {
				err, r.piece = r.piece.Close(), nil
			}
		case len(r.pieces) == 0:
			n, err = r.rest.Read(p)
		case r.pieces[0] > r.offset:
			n, err = r.rest.Read(p[:min(int64(len(p)), r.pieces[0]-r.offset)])
		default:
			r.piece, err = os.Open(filepath.Join(r.dir, strconv.FormatInt(r.pieces[0], 10)))
			r.pieces = r.pieces[1:]
		}
	}
	r.offset += int64(n)
	return n, err
}

func (r *archiveReader) Close() error {
	_ = r.piece.Close() // which may be nil
	return r.rest.Close()
}

// archiveBytes is zero for an archive that cannot be read.
func (s *Store) archiveBytes(digest string) (total int64) {
	if info, err := os.Stat(filepath.Join(s.bundles, digest, archiveName)); err == nil {
		return info.Size()
	}
	entries, _ := os.ReadDir(filepath.Join(s.bundles, digest, splitName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

// arrival returns when this node stored the archive, or zero.
func (s *Store) arrival(digest string) time.Time {
	return cmp.Or(timeOf(filepath.Join(s.bundles, digest, archiveName)), timeOf(filepath.Join(s.bundles, digest, splitName, restName)))
}

func timeOf(file string) time.Time {
	if info, err := os.Stat(file); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

// splitArchive removes the whole archive only once the split one is on disk. Until then readers take the whole.
func (s *Store) splitArchive(ctx context.Context, digest string) error {
	home := filepath.Join(s.bundles, digest)
	whole, err := os.Open(filepath.Join(home, archiveName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer whole.Close()
	lengths, err := frameLengths(whole)
	if err != nil || len(lengths) < 2 {
		return err
	}
	work, err := s.Scratch()
	if err != nil {
		return err
	}
	defer s.Discard(work)
	arrived, split := s.arrival(digest), filepath.Join(home, splitName)
	if err := s.writePieces(ctx, whole, lengths, work); err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return os.Chtimes(filepath.Join(work, restName), arrived, arrived) },
		func() error { return s.syncTree(work, nil) },
		func() error { return os.RemoveAll(split) },
		func() error { return os.Rename(work, split) },
		func() error { return statefile.SyncDir(home) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return os.Remove(whole.Name())
}

func frameLengths(archive io.Reader) (lengths []int64, _ error) {
	for r := bufio.NewReader(archive); ; {
		length, err := frameBytes(r)
		if errors.Is(err, io.EOF) {
			return lengths, nil
		} else if err != nil {
			return nil, err
		}
		lengths = append(lengths, length)
	}
}

func (s *Store) writePieces(ctx context.Context, whole *os.File, lengths []int64, dir string) (err error) {
	create := func(name string) (*os.File, error) {
		return os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	rest, err := create(restName)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, rest.Close()) }()
	room, offset := s.shareOf(ctx, 0), int64(0)
	for _, length := range lengths {
		frame := room.reading(io.NewSectionReader(whole, offset, length))
		if length < leastPieceBytes {
			_, err = io.Copy(rest, frame)
		} else if piece, createErr := create(strconv.FormatInt(offset, 10)); createErr != nil {
			err = createErr
		} else {
			_, err = io.Copy(piece, frame)
			if err = cmp.Or(err, piece.Close()); err == nil {
				err = s.poolFile(ctx, piece.Name(), filepath.Join(dir, spareLink))
			}
		}
		if offset += length; err != nil {
			return err
		}
	}
	return nil
}
