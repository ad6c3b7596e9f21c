package bundle

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/store/mask"
	"tidewell/internal/store/statefile"
)

// The pool has a hard link, named by content, to each file that bundles may have in common. No archive, peer or tenant can name
// an entry: a bundle gives up a file only for one that has just been found equal, byte for byte. See journal/design/pooled-packages.md.
const (
	poolName    = "pool"
	damagedName = "damaged" // in the pool; as old as the last damage to a pooled file
	pooledName  = "pooled"
	sizeName    = "size"
	spareLink   = "spare-link"
)

// pooledTime dates all pooled files, so that none keeps a tenant's. The masks have the times that apps see.
var pooledTime = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// packageFolders hold what package managers install. Nothing else is pooled: the time of a read, or the disk's free room,
// may hint that another app has a file, which must not let anyone try guesses at its own code or settings.
var packageFolders = []string{"node_modules", "site-packages", "vendor", "gems"}

func isOfPackage(name string) bool {
	for folder := range strings.SplitSeq(path.Dir(name), "/") {
		if slices.Contains(packageFolders, folder) {
			return true
		}
	}
	return false
}

// PackageBytes returns about how much of a bundle's files could be pooled.
func (s *Store) PackageBytes(digest string) (total int64) {
	if dir, ok := s.Dir(digest); ok {
		_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && isOfPackage(name) {
				if info, err := entry.Info(); err == nil {
					total += info.Size() + entryBytes
				}
			}
			return nil
		})
	}
	return total
}

func (s *Store) isPooled(digest string) bool { return s.has(digest, pooledName) }

func (s *Store) has(digest, name string) bool {
	_, err := os.Lstat(filepath.Join(s.bundles, digest, name))
	return err == nil
}

// Pool has a bundle and its lenders store their packages once with all others on this node. It can be cut short and called
// again, also while apps run. Only bundles with masks take part, and releases before level 7 cannot read their archives afterwards.
func (s *Store) Pool(ctx context.Context, digest string) error {
	if CheckDigest(digest) != nil || s.isPooled(digest) {
		return nil
	}
	dir := filepath.Join(s.bundles, digest, filesName)
	if _, isMasked := mask.Of(dir); !isMasked {
		return nil
	}
	lenders := s.lineageOf(digest).lenders
	for _, lender := range lenders {
		if err := s.Pool(ctx, lender); err != nil {
			return err
		}
	}
	s.pooling.Lock()
	defer s.pooling.Unlock()
	defer s.lockFiles(digest)()
	if s.isPooled(digest) {
		return nil
	}
	loans, err := borrowFrom(lenders, s.findHere)
	if err == nil {
		err = s.recordSize(digest)
	}
	hasPackages := false
	if err == nil {
		hasPackages, err = s.poolFiles(ctx, digest, dir, loans)
	}
	if err == nil && hasPackages {
		err = s.splitArchive(ctx, digest)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(s.bundles, digest, pooledName), nil, 0o600)
	}
	if err != nil {
		s.poolIsTidy.Store(false)
		return fmt.Errorf("pool release: %w", err)
	}
	return nil
}

// lockFiles keeps a bundle's files from being pooled and mended at once.
func (s *Store) lockFiles(digest string) (unlock func()) {
	first, _ := strconv.ParseUint(digest[:2], 16, 8)
	s.changing[first].Lock()
	return s.changing[first].Unlock
}

// recordSize keeps what a bundle counts for against its tenant's room from depending on what others have.
func (s *Store) recordSize(digest string) error {
	if s.has(digest, sizeName) {
		return nil
	}
	return statefile.Replace(filepath.Join(s.bundles, digest, sizeName), strconv.AppendInt(nil, s.Size(digest), 10))
}

func (s *Store) recordedSize(digest string) (int64, bool) {
	text, _ := os.ReadFile(filepath.Join(s.bundles, digest, sizeName))
	size, err := strconv.ParseInt(string(text), 10, 64)
	return size, err == nil
}

func (s *Store) poolFiles(ctx context.Context, digest, dir string, loans loans) (hasPackages bool, _ error) {
	archive, err := s.openArchive(digest)
	if err != nil {
		return false, err
	}
	defer archive.Close()
	spare, folders := filepath.Join(s.bundles, digest, spareLink), map[string]bool{}
	var failure error // which the walk would blame on the archive
	err = unpackWith(archive, dir, nil, loans, func(u *unpacker, name string, header *tar.Header, _ io.Reader) error {
		clear(u.folders) // or their times would be set
		lent, isLoan := loans.source(header)
		if !isOfPackage(name) || !isLoan && header.Size == 0 {
			return nil
		}
		folders[path.Dir(name)] = true
		if file := filepath.Join(dir, name); isLoan {
			_, failure = replaceByEqual(file, lent.path(), spare)
		} else {
			failure = s.poolFile(ctx, file, spare)
		}
		failure = cmp.Or(failure, ctx.Err())
		return failure
	})
	masks, _ := mask.Of(dir)
	for name := range folders { // whose masks would take the new time at the next check
		if shown, statErr := os.Lstat(filepath.Join(masks, name)); statErr == nil {
			err = cmp.Or(err, os.Chtimes(filepath.Join(dir, name), shown.ModTime(), shown.ModTime()))
		}
	}
	return len(folders) > 0, cmp.Or(failure, err)
}

// poolFile gives a file up for the pool's equal, or else makes it the pool's. So an entry that cannot be healed, or has all the links that it can have, is replaced.
func (s *Store) poolFile(ctx context.Context, name, spare string) error {
	entry, err := s.entryFor(ctx, name)
	if err != nil {
		return err
	} else if isSame, err := replaceByEqual(name, entry, spare); isSame || err != nil {
		return err
	}
	heal(entry, name)
	if isSame, err := replaceByEqual(name, entry, spare); isSame || err != nil {
		return err
	}
	return cmp.Or(os.MkdirAll(filepath.Dir(entry), 0o700), os.Chtimes(name, pooledTime, pooledTime), linkOver(name, entry, spare))
}

// entryFor returns the path that the pool has for a file's content.
func (s *Store) entryFor(ctx context.Context, name string) (string, error) {
	file, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum, err := s.digestOf(ctx, file)
	info, statErr := file.Stat()
	if err := cmp.Or(err, statErr); err != nil {
		return "", err
	}
	key := hex.EncodeToString(sum)
	return filepath.Join(s.pool, key[:2], fmt.Sprintf("%s-%o", key[2:], info.Mode().Perm())), nil
}

// heal writes the content that an entry is named for over its damage, so that every app which shares it reads right at once.
// If that fails, as for a program that runs, each bundle gets a file of its own at its next check.
func heal(entry, sound string) {
	source, err := os.Open(sound)
	if err != nil {
		return
	}
	defer source.Close()
	if _, err := os.Lstat(entry); err != nil || hasContent(source, entry) {
		return
	}
	target, err := os.OpenFile(entry, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer target.Close()
	if size, err := io.Copy(target, io.NewSectionReader(source, 0, MaxUnpackedBytes)); err == nil {
		_ = errors.Join(target.Truncate(size), target.Sync())
	}
	_ = os.Chtimes(entry, pooledTime, pooledTime)
}

// healPool is for files of a bundle that have just been mended.
func (s *Store) healPool(ctx context.Context, dir string, mended []string) {
	for _, name := range mended {
		file := filepath.Join(dir, name)
		if info, err := os.Lstat(file); err != nil || !info.Mode().IsRegular() || !isOfPackage(name) {
			continue
		} else if entry, err := s.entryFor(ctx, file); err == nil {
			heal(entry, file)
		}
	}
}

// replaceByEqual makes name a link to other if the two are equal, and reports whether they are one file now.
func replaceByEqual(name, other, spare string) (isSame bool, _ error) {
	own, err := os.Lstat(name)
	theirs, otherErr := os.Lstat(other)
	if err != nil || otherErr != nil || os.SameFile(own, theirs) {
		return err == nil && otherErr == nil, err
	} else if own.Mode() != theirs.Mode() || !own.Mode().IsRegular() {
		return false, nil
	}
	file, err := os.Open(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if !hasContent(file, other) {
		return false, nil
	}
	if err = linkOver(other, name, spare); errors.Is(err, syscall.EMLINK) {
		return false, nil
	}
	return err == nil, err
}

// linkOver needs no sync: after a crash the name has either file.
func linkOver(file, name, spare string) error {
	err := os.Link(file, spare)
	if errors.Is(err, fs.ErrExist) {
		err = cmp.Or(os.Remove(spare), os.Link(file, spare))
	}
	if err != nil {
		return err
	}
	return os.Rename(spare, name)
}

// noteDamage follows a mend. Other bundles may have the same file, so all their checks count for nothing.
func (s *Store) noteDamage(digest string, mended []string) {
	if !s.isPooled(digest) || !slices.ContainsFunc(mended, func(name string) bool { return name == archiveName || isOfPackage(name) }) {
		return
	}
	s.poolIsTidy.Store(false)
	_ = os.Remove(filepath.Join(s.bundles, digest, pooledName))      // or its new files stay its own
	_ = os.WriteFile(filepath.Join(s.pool, damagedName), nil, 0o600) // or they are checked in their time
}

// isVouchedFor reports whether a mark of the bundle's is younger than age, and than any damage that it may share.
func (s *Store) isVouchedFor(digest string, mark time.Time, age time.Duration) bool {
	if time.Since(mark).Abs() >= age {
		return false
	}
	damaged, err := os.Stat(filepath.Join(s.pool, damagedName))
	return err != nil || !damaged.ModTime().After(mark) || damaged.ModTime().After(time.Now()) || !s.has(digest, sizeName)
}

// tidyPool removes the entries that no bundle has any more.
func (s *Store) tidyPool() (failures error) {
	if !s.pooling.TryLock() { // the next sweep does it
		return nil
	}
	defer s.pooling.Unlock()
	if s.poolIsTidy.Swap(true) {
		return nil
	}
	folders, failures := os.ReadDir(s.pool)
	for _, folder := range slices.DeleteFunc(folders, func(entry fs.DirEntry) bool { return !entry.IsDir() }) {
		entries, err := os.ReadDir(filepath.Join(s.pool, folder.Name()))
		for _, entry := range entries {
			if info, statErr := entry.Info(); statErr == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 {
				err = cmp.Or(err, os.Remove(filepath.Join(s.pool, folder.Name(), entry.Name())))
			}
		}
		failures = cmp.Or(failures, err)
	}
	s.poolIsTidy.CompareAndSwap(true, failures == nil)
	return failures
}
