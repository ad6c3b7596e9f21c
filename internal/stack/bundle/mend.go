package bundle

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"tidewell/internal/damage"
	"tidewell/internal/peer"
	"tidewell/internal/store/mask"
)

// spareName is where an entry is made whole before it takes a damaged one's place.
const spareName = ".tidewell-mending"

var errDiffers = errors.New("it is not as it was stored")

// Mend checks a bundle that this node has, unless that was done within maxAge. It fetches a damaged archive
// from one of the given nodes, and unpacks again what differs from it. It returns the paths that it has mended.
//
// Files are mended in their folder, which running apps have mounted.
func (s *Store) Mend(ctx context.Context, digest string, from []peer.ID, maxAge time.Duration) ([]string, error) {
	mark := filepath.Join(s.bundles, digest, checkedName)
	mended, err, _ := s.mends.Do(digest, func() (any, error) {
		dir, ok := s.Dir(digest)
		if !ok || s.isVouchedFor(digest, timeOf(mark), maxAge) {
			return nil, nil
		}
		var mended []string
		if err := s.checkArchive(ctx, digest); damage.Unsure(err) {
			return nil, err
		} else if err != nil {
			s.noteDamage(digest, []string{archiveName})
			fetchErr := s.fetch(digest, from)
			if err := s.checkArchive(ctx, digest); err != nil {
				return nil, errors.Join(ErrMissing, err, fetchErr)
			}
			mended = append(mended, archiveName)
		}
		loans, err := borrowFrom(s.lineageOf(digest).lenders, func(lender string) (string, error) {
			dir, err := s.Ensure(ctx, lender, from)
			if err == nil {
				var theirs []string
				theirs, err = s.Mend(ctx, lender, from, maxAge)
				mended = append(mended, theirs...)
			}
			return dir, err
		})
		if err != nil {
			return mended, err
		}
		loans.linkOnlyIfMasked(dir, s.lineageOf(digest).parent)
		defer s.lockFiles(digest)()
		files, err := s.mendFiles(ctx, digest, dir, loans)
		if s.noteDamage(digest, files); err == nil {
			s.healPool(ctx, dir, files)
			files, err = s.mendMasks(dir, files, loans.times)
		}
		if err == nil {
			_ = os.WriteFile(mark, nil, 0o600) // without it the next check only comes sooner
		}
		return append(mended, files...), err
	})
	paths, _ := mended.([]string)
	if err != nil {
		return paths, fmt.Errorf("mend release: %w", err)
	}
	return paths, nil
}

// mendMasks returns the mended paths, with the masks' folder if only that was damaged.
func (s *Store) mendMasks(dir string, mended []string, times map[string]time.Time) ([]string, error) {
	changed, err := mask.Update(dir, mended, times)
	if err != nil || !changed {
		return mended, err
	} else if len(mended) == 0 {
		mended = []string{mask.FolderName}
	}
	masks, _ := mask.Of(dir)
	return mended, s.syncTree(masks, nil)
}

// ArrivedWithin reports whether this node has had the bundle for less than that time, and has no reason to doubt it.
func (s *Store) ArrivedWithin(digest string, age time.Duration) bool {
	return s.isVouchedFor(digest, s.arrival(digest), age)
}

func isNewer(file string, age time.Duration) bool {
	info, err := os.Stat(file)
	return err == nil && time.Since(info.ModTime()).Abs() < age
}

func (s *Store) checkArchive(ctx context.Context, digest string) error {
	archive, err := s.openArchive(digest)
	if err != nil {
		return err
	}
	defer archive.Close()
	sum, err := s.digestOf(ctx, archive)
	return cmp.Or(err, differsUnless(hex.EncodeToString(sum) == digest))
}

func differsUnless(same bool) error {
	if same {
		return nil
	}
	return errDiffers
}

// digestOf reads at the pace of background work.
func (s *Store) digestOf(ctx context.Context, file io.Reader) ([]byte, error) {
	const step = 1 << 20
	for hash := sha256.New(); ; {
		n, err := io.CopyN(hash, file, step)
		if s.Pace != nil {
			_ = s.Pace.Throttle(ctx, "releases", int(n)) // it fails only with ctx
		}
		if errors.Is(err, io.EOF) {
			return hash.Sum(nil), nil
		} else if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
}

func (s *Store) mendFiles(ctx context.Context, digest, dir string, loans loans) ([]string, error) {
	archive, err := s.openArchive(digest)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	damaged := map[string]bool{}
	err = unpackWith(archive, dir, nil, loans, func(u *unpacker, name string, header *tar.Header, content io.Reader) error {
		clear(u.folders) // or their times would be set
		if err := s.checkEntry(ctx, u, name, header, content); damage.Unsure(err) {
			return err
		} else if err != nil || header.Typeflag == tar.TypeLink && damaged[path.Clean(header.Linkname)] {
			damaged[name] = true
		}
		return ctx.Err()
	})
	if err != nil || len(damaged) == 0 {
		return nil, err
	}
	again, err := s.openArchive(digest)
	if err != nil {
		return nil, err
	}
	defer again.Close()
	err = unpackWith(again, dir, nil, loans, func(u *unpacker, name string, header *tar.Header, content io.Reader) error {
		switch {
		case damaged[name]:
			return u.replace(name, header, content)
		case header.Typeflag == tar.TypeDir:
			return u.extract(name, header, content)
		}
		return u.makeFolder(path.Dir(name)) // only so that its time is put back
	})
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(damaged)), s.syncTree(dir, nil)
}

// replace puts an entry in the place of a damaged one, in one step unless one of them is a folder.
func (u *unpacker) replace(name string, header *tar.Header, content io.Reader) error {
	if found, err := u.root.Lstat(name); err == nil && found.IsDir() != (header.Typeflag == tar.TypeDir) {
		if err := u.root.Remove(name); err != nil {
			return err
		}
	}
	if header.Typeflag == tar.TypeDir {
		return u.extract(name, header, content)
	}
	defer func() { _ = u.root.Remove(spareName) }() // usually it has been renamed
	if err := cmp.Or(u.root.RemoveAll(spareName), u.makeFolder(path.Dir(name)), u.extract(spareName, header, content)); err != nil {
		return err
	}
	return u.root.Rename(spareName, name)
}

// checkEntry fails unless an entry of the archive is as it was unpacked.
func (s *Store) checkEntry(ctx context.Context, u *unpacker, name string, header *tar.Header, content io.Reader) error {
	root := u.root
	if source, isLoan := u.loans.source(header); isLoan {
		return checkLoan(root, name, source.path())
	}
	switch info, err := root.Lstat(name); header.Typeflag {
	case tar.TypeDir:
		info, err = root.Stat(name) // an earlier entry may have made it a link to a folder
		return cmp.Or(err, differsUnless(err == nil && info.IsDir()))
	case tar.TypeSymlink:
		target, err := root.Readlink(name)
		return cmp.Or(err, differsUnless(target == header.Linkname))
	case tar.TypeLink:
		first, firstErr := root.Lstat(path.Clean(header.Linkname))
		return cmp.Or(err, firstErr, differsUnless(os.SameFile(info, first)))
	case tar.TypeReg:
		if err != nil || info.Mode() != fileMode(header) {
			return cmp.Or(err, errDiffers)
		}
		return s.checkContent(ctx, root, name, content)
	}
	return nil
}

func (s *Store) checkContent(ctx context.Context, root *os.Root, name string, content io.Reader) error {
	file, err := root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	want := sha256.New()
	_, _ = io.Copy(want, content) // the walk meets the same error
	got, err := s.digestOf(ctx, file)
	return cmp.Or(err, differsUnless(bytes.Equal(got, want.Sum(nil))))
}
