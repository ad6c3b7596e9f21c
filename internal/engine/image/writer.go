package image

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
)

// Writer makes one image out of new blocks and those of a base image.
type Writer struct {
	out       *output
	base      *Image // may be nil
	next      BlockID
	offered   map[BlockID][]byte
	source    Source
	byContent map[[16]byte]BlockID // nil unless StoreEqualPagesOnce was called
	shared    map[BlockID]bool     // those that Append has returned more than once
}

// NewWriter starts an image in dir. base may be nil; if not, it must lie in dir and stay open.
// Close the Writer, whether or not it commits.
func NewWriter(ctx context.Context, dir string, base *Image, opts Options) (*Writer, error) {
	if err := makeFolder(dir); err != nil {
		return nil, fmt.Errorf("make image folder: %w", err)
	}
	f, err := openFolder(dir)
	if err != nil {
		return nil, err
	}
	if base != nil && !sameFile(f.File, base.folder.File) {
		f.close()
		return nil, fmt.Errorf("the base image is not in %s", dir)
	}
	// Random ranges of IDs never meet, even between a dropped save and its repeat, or two nodes.
	first := BlockID(1 + rand.Uint64N(maxBlockID/2))
	return &Writer{out: newOutput(ctx, f, opts), base: base, next: first, offered: map[BlockID][]byte{}}, nil
}

func sameFile(a, b *os.File) bool {
	infoA, errA := a.Stat()
	infoB, errB := b.Stat()
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

// StoreEqualPagesOnce makes Append return the earlier block for content that it has seen.
func (w *Writer) StoreEqualPagesOnce() {
	w.byContent, w.shared = map[[16]byte]BlockID{}, map[BlockID]bool{}
}

// Append stores a page. Successive new blocks get successive IDs.
func (w *Writer) Append(page []byte) (BlockID, error) {
	id := w.next
	if w.byContent != nil {
		key := digest(page)
		if earlier, seen := w.byContent[key]; seen {
			w.shared[earlier] = true
			return earlier, nil
		}
		w.byContent[key] = id
	}
	w.next++
	return id, w.out.addBlock(id, page)
}

// Offer hands over the content of a page in the working set. It is needed for new
// blocks, and saves a read for those of the base.
func (w *Writer) Offer(id BlockID, page []byte) { w.offered[id] = slices.Clone(page) }

// Source supplies pages of the working set during Commit, to several goroutines at once.
type Source interface {
	Has(BlockID) bool
	// Read passes the pages of blocks that it has to use, in order.
	Read(ids []BlockID, use func(page []byte)) error
}

// TakeFrom is like an Offer of all that the source has, without a copy of it all in memory.
func (w *Writer) TakeFrom(source Source) { w.source = source }

func (w *Writer) sourceHas(id BlockID) bool { return w.source != nil && w.source.Has(id) }

// Commit makes the image durable.
func (w *Writer) Commit(c Content) (Ref, error) {
	encoded := c.encode()
	ref := Ref{Name: newName(), Digest: digest(encoded)}
	if _, err := decodeContent(encoded, ref); err != nil {
		return Ref{}, fmt.Errorf("write image: %w", err)
	}
	if err := w.commit(ref, &c, encoded); err != nil {
		return Ref{}, fmt.Errorf("write image: %w", err)
	}
	return ref, nil
}

// commit needs no rename: nobody looks for the name before it returns, and a torn manifest fails its check.
func (w *Writer) commit(ref Ref, c *Content, encoded []byte) error {
	if err := w.writeHot(ref.Name+hotSuffix, c.listHotPieces()); err != nil {
		return err
	}
	_, inherited := w.out.placement.split(c.liveBlocks())
	if len(inherited) > 0 {
		if w.base == nil {
			return errors.New("the content uses blocks that were not stored")
		}
		// Compact normally keeps the layers far fewer. This bounds them if it never gets its turn.
		if err := w.base.carryOver(w.out, inherited, overdue); err != nil {
			return err
		}
	}
	aside, err := w.out.writeManifest(encoded)
	if err != nil {
		return err
	}
	manifest := w.out.folder.path(ref.Name + manifestSuffix)
	if err := os.Rename(aside, manifest); err != nil {
		return err
	}
	if err := w.out.sync(); err != nil {
		_ = os.Remove(manifest)
		return err
	}
	return w.out.close(true)
}

// writeManifest ends all writes. The manifest is not under its own name yet, as that says that the image is whole.
func (o *output) writeManifest(content []byte) (path string, err error) {
	b := encodeManifest(content, o.placement)
	if len(b) > maxManifestBytes {
		return "", fmt.Errorf("the manifest would take %d bytes; the limit is %d", len(b), maxManifestBytes)
	}
	if err := o.placement.check(); err != nil {
		return "", err
	}
	f, err := o.create(newName() + ".next")
	if err != nil {
		return "", err
	}
	f.write(b)
	for _, f := range o.files {
		f.flush()
	}
	return f.file.Name(), o.writes.Wait()
}

// Close removes what was written, unless it was committed.
func (w *Writer) Close() {
	_ = w.out.close(false)
	w.out.folder.close()
}
