// Package bundle stores the files of releases, by content.
//
// A bundle is a zstd-compressed tar archive, named by its SHA-256, so identical
// releases are stored once on a node however many apps use them:
//
//	DIR/v1/<digest>/archive.tar.zst   what peers fetch
//	DIR/v1/<digest>/files/            the archive unpacked, the same on every node
//	DIR/v1/<digest>/masks/           if it shares files; see package mask
//	DIR/v1/<digest>/checked           empty, as old as the last check; see Mend
//	DIR/v1/<digest>/listing.gz        sums of a site's files; see Listing
//	DIR/v1/<digest>/archive/          in place of that archive, once it is pooled; see split.go
//	DIR/v1/<digest>/size, pooled      made before and after it is pooled
//	DIR/pool/                         links to the files that bundles have in common; see pool.go
//	DIR/receipts/<owner>/<digest>     empty, as old as the upload; see Receipts
//	DIR/tmp/                          work in progress, emptied at start
//
// A bundle that a node has made may borrow files from others, which are then kept, copied and
// mended with it: see borrow.go. An upload cannot, as a digest is no secret.
//
// A bundle's folder appears by one rename, after everything in it is on disk. Its
// modification time says when it was last asked for.
package bundle

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/store/mask"
	"tidewell/internal/store/statefile"
)

// Limits on one bundle.
const (
	MaxArchiveBytes  = 2 << 30
	MaxUnpackedBytes = 8 << 30
	MaxEntries       = 1_000_000
)

const (
	archiveName = "archive.tar.zst"
	filesName   = "files"
	checkedName = "checked"
)

var (
	// ErrInvalid marks an archive that is damaged, unsafe or over a limit.
	ErrInvalid = errors.New("bad archive")
	// ErrMissing means that no node that was asked has the bundle.
	ErrMissing = errors.New("release files not found")
)

// Store holds one node's bundles.
type Store struct {
	// Pace, if set, has checks make way for other work.
	Pace *pace.Scheduler
	// Level returns the lowest among the nodes, which a new bundle must suit.
	Level func() format.Level

	bundles, scratch string
	receipts, pool   string
	peers            *peer.Transport
	fetches, mends   singleflight.Group
	opened           time.Time
	holds            sync.Map // each *hold
	lineages         sync.Map // by digest
	listings         *lru.Cache[string, *Listing]
	lists            singleflight.Group
	sizes            *lru.Cache[string, int64]

	pooling    sync.Mutex      // one bundle is pooled at a time
	changing   [256]sync.Mutex // see lockFiles
	poolIsTidy atomic.Bool

	// collecting keeps Collect from removing a bundle between the check that it
	// exists and the note that it was asked for.
	collecting sync.RWMutex
}

// Open opens the store in dir and serves its bundles to peers. With nil peers the
// store stands alone.
func Open(dir string, peers *peer.Transport) (*Store, error) {
	s := &Store{bundles: filepath.Join(dir, "v1"), scratch: filepath.Join(dir, "tmp"), receipts: filepath.Join(dir, "receipts"), pool: filepath.Join(dir, poolName), peers: peers, opened: time.Now()}
	s.Level = func() format.Level { return format.Current }
	s.sizes, _ = lru.New[string, int64](4096) // fails only for a size below 1
	s.listings, _ = lru.New[string, *Listing](4096)
	s.Discard(s.scratch)
	if err := errors.Join(os.MkdirAll(s.scratch, 0o755), os.MkdirAll(s.bundles, 0o755), os.MkdirAll(s.pool, 0o700)); err != nil {
		return nil, fmt.Errorf("open release store: %w", err)
	}
	if peers != nil {
		s.servePeers()
	}
	return s, nil
}

// CheckDigest reports whether digest can name a bundle.
func CheckDigest(digest string) error {
	if raw, err := hex.DecodeString(digest); err != nil || len(raw) != sha256.Size {
		return fmt.Errorf("bad release digest %q: want 64 hexadecimal digits", digest)
	}
	return nil
}

// Dir returns the folder with the bundle's files if this node has it, and puts
// off its collection.
func (s *Store) Dir(digest string) (dir string, ok bool) {
	if CheckDigest(digest) != nil {
		return "", false
	}
	s.collecting.RLock()
	defer s.collecting.RUnlock()
	home := filepath.Join(s.bundles, digest)
	info, err := os.Stat(home)
	if err != nil {
		return "", false
	}
	if now := time.Now(); now.Sub(info.ModTime()) > time.Minute { // spare most wakes the disk write
		_ = os.Chtimes(home, now, now) // a read-only disk can still serve the files
	}
	return filepath.Join(home, filesName), true
}

// Put stores the archive durably and returns its digest. If want is set, it stores
// nothing with another digest. It is for files that a release needs, so it may take nearly all of the disk.
func (s *Store) Put(archive io.Reader, want string) (digest string, err error) {
	return s.put(archive, want, s.wholeDisk(), s.findHere, s.Level())
}

// Receive is Put for new files of a tenant that has heldBytes in other bundles. They get only a share of the disk.
func (s *Store) Receive(ctx context.Context, archive io.Reader, want string, heldBytes int64) (digest string, err error) {
	return s.put(archive, want, s.shareOf(ctx, heldBytes), nil, s.Level())
}

// put gets the archive's lenders from find. With nil it may have none.
func (s *Store) put(archive io.Reader, want string, room *room, find finder, level format.Level) (digest string, err error) {
	work, err := s.Scratch()
	if err != nil {
		return "", fmt.Errorf("store release: %w", err)
	}
	defer os.RemoveAll(work)
	file, err := os.OpenFile(filepath.Join(work, archiveName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", fmt.Errorf("store release: %w", err)
	}
	defer file.Close()

	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(file, hash), io.LimitReader(room.reading(archive), MaxArchiveBytes+1))
	if err != nil {
		return "", fmt.Errorf("receive release: %w", err)
	}
	if size > MaxArchiveBytes {
		return "", fmt.Errorf("%w: over %d GiB compressed", ErrInvalid, MaxArchiveBytes>>30)
	}
	digest = hex.EncodeToString(hash.Sum(nil))
	if want != "" && digest != want {
		return "", fmt.Errorf("%w: got %d bytes with another digest", ErrInvalid, size)
	}
	family, _ := readLineage(io.NewSectionReader(file, 0, size)) // unpacking meets the same error
	if find == nil && (len(family.lenders) > 0 || family.parent != "" || family.shares) {
		return "", fmt.Errorf("%w: it names the files of other releases", ErrInvalid)
	}
	loans, err := borrowFrom(family.lenders, find)
	if err != nil {
		return "", err
	}
	if _, ok := s.Dir(digest); ok {
		s.lineages.Store(digest, family)
		return digest, s.replaceArchive(file, digest)
	}
	files := filepath.Join(work, filesName)
	if family.shares && os.Mkdir(files, 0o755) == nil {
		_ = mask.Mark(files) // a disk without attributes gets copies
	}
	loans.linkOnlyIfMasked(files, family.parent)
	extract := func(u *unpacker, name string, header *tar.Header, content io.Reader) error {
		if isDeepest(name) && level < format.Eight {
			return level.Require(format.Eight, fmt.Sprintf("a file within %d folders", MaxPathDepth))
		}
		return u.extract(name, header, content)
	}
	if err := unpackWith(io.NewSectionReader(file, 0, size), files, room, loans, extract); err != nil {
		return "", err
	}
	if _, err := mask.Update(files, nil, loans.times); err != nil {
		return "", fmt.Errorf("store release: %w", err)
	}
	s.sizes.Add(digest, room.takenBytes-entryBytes*int64(len(loans.linked)))
	return digest, s.publish(work, digest, loans.linked)
}

// replaceArchive takes a copy that has just been verified, since the stored one may be damaged.
func (s *Store) replaceArchive(file *os.File, digest string) error {
	home := filepath.Join(s.bundles, digest)
	defer s.lockFiles(digest)()
	if err := s.Pace.SyncNew(file); err != nil {
		return fmt.Errorf("sync release: %w", err)
	}
	if err := os.Rename(file.Name(), filepath.Join(home, archiveName)); err != nil {
		return fmt.Errorf("store release: %w", err)
	}
	_ = os.Remove(filepath.Join(home, pooledName)) // or it is not split again
	return statefile.SyncDir(home)
}

func (s *Store) publish(work, digest string, durable map[string]bool) error {
	if err := errors.Join(os.Chmod(work, 0o755), s.syncTree(work, durable)); err != nil {
		return fmt.Errorf("sync release: %w", err)
	}
	// Losing the race to an identical bundle is as good as winning it.
	if err := os.Rename(work, filepath.Join(s.bundles, digest)); err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("store release: %w", err)
	}
	return statefile.SyncDir(s.bundles)
}

// Extract unpacks a private, writable copy of a bundle that this node has into dir.
func (s *Store) Extract(ctx context.Context, digest, dir string) error {
	archive, err := s.openArchive(digest)
	if err != nil {
		return err
	}
	defer archive.Close()
	loans, err := borrowFrom(s.lineageOf(digest).lenders, s.findHere)
	if err != nil {
		return err
	}
	loans.copies = true
	return unpackWith(archive, dir, s.shareOf(ctx, 0), loans, (*unpacker).extract)
}

func (s *Store) openArchive(digest string) (*archiveReader, error) {
	if _, ok := s.Dir(digest); !ok {
		return nil, ErrMissing
	}
	return s.readArchive(digest)
}

// Grace is how long a release's files wait for its record.
var Grace = failpoint.AtMost("GRACE", time.Hour)

type hold struct{ digest string }

// Hold keeps a bundle that no record names yet, until letGo is called: a release command may outlast Grace.
func (s *Store) Hold(digest string) (letGo func()) {
	h := &hold{digest}
	s.holds.Store(h, nil)
	return func() {
		s.Dir(digest) // a sweep may have read the log before the record came
		s.holds.Delete(h)
	}
}

// Needs is ledger.Needs.
type Needs interface{ Bundles() map[string]bool }

// Collect removes the bundles that no replica needs, and that nobody has asked for within grace. A release's files
// arrive before its record, which a node that was down gets only as it catches up. So that time does not count.
func (s *Store) Collect(needs Needs, grace time.Duration) error {
	if time.Since(s.opened) < grace {
		return nil
	}
	s.dropOldReceipts()
	inUse := needs.Bundles()
	for h := range s.holds.Range {
		inUse[h.(*hold).digest] = true
	}
	entries, err := os.ReadDir(s.bundles)
	if err != nil {
		return fmt.Errorf("list releases: %w", err)
	}
	trash, err := s.Scratch()
	if err != nil {
		return fmt.Errorf("collect releases: %w", err)
	}
	for _, entry := range entries {
		s.lineageOf(entry.Name()) // is read now, while wakes need not wait
	}
	s.collecting.Lock()
	var wanted []string
	removed := false
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || inUse[entry.Name()] || time.Since(info.ModTime()) < grace {
			wanted = append(wanted, entry.Name())
		}
	}
	for _, digest := range s.WithLenders(wanted) {
		inUse[digest] = true
	}
	for _, entry := range entries {
		if !inUse[entry.Name()] {
			s.lineages.Delete(entry.Name())
			removed = true
			err = errors.Join(err, os.Rename(filepath.Join(s.bundles, entry.Name()), filepath.Join(trash, entry.Name())))
		}
	}
	s.collecting.Unlock()
	// A crash must not bring back a folder whose files are half deleted.
	if err := errors.Join(err, statefile.SyncDir(s.bundles)); err != nil {
		return fmt.Errorf("collect releases: %w", err)
	}
	s.Pace.Empty(trash)
	if err = os.RemoveAll(trash); removed {
		s.poolIsTidy.Store(false)
	}
	return errors.Join(err, s.tidyPool())
}
