package bundle

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/store/mask"
)

const (
	// A release becomes the parent of the next once its own archive is over this share of its parent's. Until then they are siblings.
	parentShare = 10
	// maxAncestors bounds the earlier releases that one keeps on disk.
	maxAncestors = 8
	// leastSharedBytes is what a parent must spare a release to be worth depending on.
	leastSharedBytes = 1 << 20
	comparers        = 4
)

// Tree is files that are to become a bundle, with no second copy of what the node has already.
type Tree struct {
	// Root holds the files, but for those that Exclude matches, as in Pack.
	Root    *os.Root
	Exclude []string
	// Parts has bundles that are shown as folders, by the folders' paths.
	Parts map[string]string
	// PartsExclude is Exclude within each of those.
	PartsExclude []string
	// After is the bundle that this one replaces, if any. It must be the same tenant's.
	After string
}

// item is one entry of a tree. Its name is that within root, which lies at under.
type item struct {
	root        *os.Root
	under, name string
	entry       fs.DirEntry
	lender      string
}

// ReceiveTree is Receive for files on this node. One that has not changed since t.After keeps the time that it had there.
func (s *Store) ReceiveTree(ctx context.Context, t Tree, heldBytes int64) (digest string, err error) {
	items, err := listTree(ctx, t)
	if err != nil {
		return "", err
	}
	return s.receiveItems(ctx, t, items, heldBytes)
}

func listTree(ctx context.Context, t Tree) (items []item, err error) {
	err = walk(t.Root, t.Exclude, func(name string, entry fs.DirEntry) error {
		if items = append(items, item{root: t.Root, name: name, entry: entry}); len(items) > MaxEntries {
			return errTooLarge
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("pack folder: %w", err)
	}
	return items, nil
}

func (s *Store) receiveItems(ctx context.Context, t Tree, items []item, heldBytes int64) (digest string, err error) {
	family := lineage{parent: s.lendUnchanged(ctx, items, t.After)}
	if family.parent != "" {
		family.lenders = []string{family.parent}
	}
	for _, under := range slices.Sorted(maps.Keys(t.Parts)) {
		lender := t.Parts[under]
		root, err := s.OpenFiles(lender)
		if err != nil {
			return "", err
		}
		defer root.Close()
		family.lenders = append(family.lenders, lender)
		err = walk(root, t.PartsExclude, func(name string, entry fs.DirEntry) error {
			items = append(items, item{root, under, name, entry, lender})
			return nil
		})
		if err != nil {
			return "", fmt.Errorf("pack folder: %w", err)
		}
	}
	family.shares = len(family.lenders) > 0 || isWorthLending(items)
	r, w := io.Pipe()
	var packing sync.WaitGroup
	defer packing.Wait()
	defer r.Close()
	packing.Go(func() {
		w.CloseWithError(writeFrames(w, func(to *tar.Writer, f *frames) error { return writeItems(to, f, family, items) }))
	})
	return s.put(r, "", s.shareOf(ctx, heldBytes), s.findHere, s.Level())
}

func isWorthLending(items []item) bool {
	var total int64
	return slices.ContainsFunc(items, func(it item) bool {
		if info, err := it.entry.Info(); err == nil && info.Mode().IsRegular() {
			total += info.Size() + entryBytes
		}
		return total >= leastSharedBytes
	})
}

// OpenFiles opens the files of a bundle that this node has.
func (s *Store) OpenFiles(digest string) (*os.Root, error) {
	dir, err := s.findHere(digest)
	if err != nil {
		return nil, err
	}
	return os.OpenRoot(dir)
}

func writeItems(archive *tar.Writer, f *frames, family lineage, items []item) error {
	err, bytesLeft := family.write(archive), int64(MaxUnpackedBytes)
	for _, it := range items {
		switch name := path.Join(it.under, it.name); {
		case err != nil:
			return err
		case it.lender != "" && it.entry.Type().IsRegular():
			err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: path.Join("/", it.lender, it.name)})
		default:
			err = packEntry(archive, f, it.root, it.name, name, it.entry, &bytesLeft)
		}
	}
	return err
}

// parentAfter returns the bundle from which the one that follows current may borrow, or "".
func (s *Store) parentAfter(current string) string {
	var ancestors []string
	var theirBytes int64
	for at := s.lineageOf(current).parent; at != ""; at = s.lineageOf(at).parent {
		ancestors, theirBytes = append(ancestors, at), theirBytes+s.archiveBytes(at)
	}
	if s.archiveBytes(current)*parentShare < theirBytes {
		return ancestors[0]
	} else if len(ancestors) >= maxAncestors {
		return ""
	}
	return current
}

// lendUnchanged gives a lender to each file that equals current's, and returns that lender, or "" for none.
// A file that changed and changed back is not borrowed: its time would go back, and a client would keep the version between.
func (s *Store) lendUnchanged(ctx context.Context, items []item, current string) (parent string) {
	before, err := s.OpenFiles(current)
	if err != nil {
		return ""
	}
	defer before.Close()
	parent = s.parentAfter(current)
	parentDir, ok := s.Dir(parent)
	if !ok || !s.Shares(parent) { // an app may have its very inodes
		return ""
	}
	sizes := make([]int64, len(items)) // each with its entry, and zero unless it is unchanged
	folders := plainFolders(items, before.Name(), parentDir)
	var comparing errgroup.Group
	for first := range comparers {
		comparing.Go(func() error {
			for i := first; i < len(items) && ctx.Err() == nil; i += comparers {
				if folders[path.Dir(items[i].name)] {
					sizes[i] = unchangedBytes(items[i], before, loan{parentDir, items[i].name})
				}
			}
			return nil
		})
	}
	_ = comparing.Wait()
	var total int64
	for _, size := range sizes {
		total += size
	}
	if total < leastSharedBytes {
		return ""
	}
	for i, size := range sizes {
		if size > 0 {
			items[i].lender = parent
		}
	}
	return parent
}

// plainFolders has those of the items' folders that each of dirs has with no link on the way. A file behind a link has no mask, and so no time.
func plainFolders(items []item, dirs ...string) map[string]bool {
	plain := map[string]bool{".": true}
	for _, it := range items {
		if it.entry.IsDir() && plain[path.Dir(it.name)] {
			plain[it.name] = !slices.ContainsFunc(dirs, func(dir string) bool {
				info, err := os.Lstat(path.Join(dir, it.name))
				return err != nil || !info.IsDir()
			})
		}
	}
	return plain
}

func unchangedBytes(it item, before *os.Root, lent loan) int64 {
	if !it.entry.Type().IsRegular() {
		return 0
	}
	now, nowErr := it.entry.Info()
	was, wasErr := before.Lstat(it.name)
	same, sameErr := os.Lstat(lent.path())
	if errors.Join(nowErr, wasErr, sameErr) != nil || !os.SameFile(was, same) || was.Size() != now.Size() || was.Mode() != fileMode(&tar.Header{Mode: int64(now.Mode().Perm())}) {
		return 0
	}
	wasTime := mask.TimeOf(before.Name(), it.name)
	if !wasTime.Equal(mask.TimeOf(lent.dir, lent.name)) { // it is the same file only through the pool
		return 0
	}
	// Compiled Python and Ruby name the times of their sources.
	if kind := path.Ext(it.name); (kind == ".py" || kind == ".rb") && wasTime.Unix() != now.ModTime().Unix() {
		return 0
	} else if isItself := it.root.Name() == before.Name(); !isItself && !hasContentOf(it.root, it.name, lent.path()) {
		return 0
	}
	return now.Size() + entryBytes
}

var compareBuffers = sync.Pool{New: func() any { return new([2][128 << 10]byte) }}

// hasContentOf is false if either file cannot be read.
func hasContentOf(root *os.Root, name, other string) bool {
	a, err := root.Open(name)
	if err != nil {
		return false
	}
	defer a.Close()
	return hasContent(a, other)
}

func hasContent(a io.Reader, other string) bool {
	b, err := os.Open(other)
	if err != nil {
		return false
	}
	defer b.Close()
	buffers := compareBuffers.Get().(*[2][128 << 10]byte)
	defer compareBuffers.Put(buffers)
	for {
		n, errA := io.ReadFull(a, buffers[0][:])
		m, errB := io.ReadFull(b, buffers[1][:])
		if !bytes.Equal(buffers[0][:n], buffers[1][:m]) || !errors.Is(errA, errB) {
			return false
		} else if errA != nil {
			return errors.Is(errA, io.EOF) || errors.Is(errA, io.ErrUnexpectedEOF)
		}
	}
}
