package image

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"tidewell/internal/engine/image/codec"
)

var errNotStored = errors.New("the content uses blocks that were not stored")

// Writer makes one image out of new blocks and those of a base image.
type Writer struct {
	out       *output
	base      *Image // may be nil
	next      BlockID
	nextHot   BlockID
	skeleton  gathering
	fresh     *records // of the working set, and not in the base's hot files
	source    Source
	byContent map[[16]byte]BlockID // nil unless StoreEqualPagesOnce was called
	shared    map[BlockID]bool     // those that Append has returned more than once

	draft     *Draft // may be nil
	draftName string // if it writes a draft
	revises   bool   // and that is the next version of draft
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
	return &Writer{
		out: newOutput(ctx, f, opts), base: base, fresh: newRecords(opts),
		next: first, skeleton: gathering{next: first + maxBlockID/8}, nextHot: first + maxBlockID/4,
	}, nil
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

// Append stores a page. Successive new blocks get successive IDs, unless the skeleton is gathered.
func (w *Writer) Append(page []byte) (id BlockID, err error) {
	id = w.name(page, func() BlockID {
		o, next := w.out, &w.next
		o.record = o.packer.Pack(o.record[:0], (*codec.Page)(page))
		gathered := w.skeleton.takes(len(o.record) + checksumBytes)
		if gathered {
			next = &w.skeleton.next
		}
		id := *next
		*next++
		sum := checksum(id, page)
		if o.record = append(o.record, sum[:]...); gathered {
			err = w.gather(o.record)
		} else {
			err = o.appendRecord(id, o.record)
		}
		return id
	})
	return id, err
}

// AppendHot is Append for a page that will probably be in the working set. It then takes no room in a layer.
func (w *Writer) AppendHot(page []byte) BlockID {
	return w.name(page, func() BlockID {
		w.fresh.pack(w.nextHot, page)
		w.nextHot++
		return w.nextHot - 1
	})
}

// name returns the block of an equal page, or else calls store.
func (w *Writer) name(page []byte, store func() BlockID) BlockID {
	if w.byContent == nil {
		return store()
	}
	key := digest(page)
	id, seen := w.byContent[key]
	if seen {
		w.shared[id] = true
	} else {
		id = store()
		w.byContent[key] = id
	}
	return id
}

// Source supplies pages of the working set during Commit, to several goroutines at once.
type Source interface {
	Has(BlockID) bool
	// Read passes the pages of blocks that it has to use, in order.
	Read(ids []BlockID, use func(page []byte)) error
}

// TakeFrom is needed for the working set's blocks that came through Append. For those of the base it saves reads.
func (w *Writer) TakeFrom(source Source) { w.source = source }

// Commit makes the image durable.
func (w *Writer) Commit(c Content) (Ref, error) {
	if w.base == nil && w.out.lacksRoomFor(c.hotBytes()) { // a first image has its working set twice
		c = c.withoutSecondHalf()
	}
	encoded := c.encode()
	ref := Ref{Name: newName(), Digest: digest(encoded)}
	if _, err := decodeContent(encoded, ref); err != nil {
		return Ref{}, fmt.Errorf("write image: %w", err)
	}
	if !w.draft.IsEmpty() {
		if _, err := w.out.create(ref.Name + looseSuffix); err != nil {
			return Ref{}, fmt.Errorf("write image: %w", err)
		}
	}
	if err := w.commit(ref, listBlocks(&c), encoded); err != nil {
		return Ref{}, fmt.Errorf("write image: %w", err)
	}
	return ref, nil
}

// listing is a content with its blocks.
type listing struct {
	*Content
	live   []span
	pieces [][]BlockID // of the working set
}

func listBlocks(c *Content) listing { return listing{c, c.liveBlocks(), c.listHotPieces()} }

// commit needs no rename: nobody looks for the name before it returns, and a torn manifest fails its check.
func (w *Writer) commit(ref Ref, c listing, encoded []byte) error {
	if err := w.writeGathered(); err != nil {
		return err
	}
	if err := w.writeHot(c.pieces); err != nil {
		return err
	}
	if err := w.completeLayers(c); err != nil {
		return err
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

// completeLayers sees to it that each live block is in a layer or in the working set.
func (w *Writer) completeLayers(c listing) error {
	w.out.placement.sortRuns()
	_, lacking := w.out.placement.split(c.live)
	var inherited, drafted []run
	if w.base != nil {
		inherited, lacking = w.base.placement.split(lacking)
	}
	if !w.draft.IsEmpty() {
		drafted, lacking = w.draft.latest.placement.split(lacking)
	}
	var cooled []span
	for ids := range batches(without(lacking, spansOf(slices.Concat(c.pieces...)))) {
		for _, id := range ids {
			if record := w.fresh.byID[id]; record == nil {
				cooled = append(cooled, span{id, id + 1})
			} else if err := w.out.appendRecord(id, record); err != nil {
				return err
			}
		}
	}
	if w.base == nil {
		if w.out.placement.sortRuns(); len(cooled) > 0 {
			return errNotStored
		}
	} else if err := w.base.eachRecord(w.out.ctx, cooled, w.out.addRecord); err != nil {
		return err
	}
	if !w.draft.IsEmpty() {
		w.adoptDraft(inherited, drafted)
		return nil
	} else if w.base == nil {
		return nil
	}
	// Compact normally keeps the layers far fewer. This bounds them if it never gets its turn.
	return w.base.carryOver(w.out, c.Memories, inherited, overdue)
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
	w.fresh.release()
}
