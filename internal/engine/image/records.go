package image

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/engine/image/codec"
	"tidewell/internal/pace"
)

// thriftyFrom is the disk's time for an MB from which the bytes that S2 saves are worth its processor time.
const thriftyFrom = 3 * time.Millisecond

// packer turns pages into records and back. A record is a block whose page is packed.
type packer struct {
	codec.Codec
	scratch codec.Page
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// borrowPacker returns one that suits the disk. It goes back to packers.
func borrowPacker(opts Options) *packer {
	p := packers.Get().(*packer)
	p.Thrifty = opts.Pace.Prices().MB >= thriftyFrom
	return p
}

// pack appends the block's record to b.
func (p *packer) pack(b []byte, id BlockID, page []byte) []byte {
	sum := checksum(id, page)
	return append(p.Pack(b, (*codec.Page)(page)), sum[:]...)
}

// unpack fills the page, and reports whether it is that block's.
func (p *packer) unpack(page []byte, id BlockID, record []byte) bool {
	size := len(record) - checksumBytes
	return size > 0 && p.Unpack((*codec.Page)(page), record[:size]) && checksum(id, page) == [checksumBytes]byte(record[size:])
}

// records holds sound records in borrowed buffers. While nothing is added, byID may be read concurrently.
type records struct {
	byID    map[BlockID][]byte
	packer  *packer
	buffers []*buffer
	room    []byte // empty, at the free end of the last buffer
}

func newRecords(opts Options) *records {
	return &records{byID: map[BlockID][]byte{}, packer: borrowPacker(opts)}
}

func (r *records) release() {
	for _, b := range r.buffers {
		b.release()
	}
	if r.packer != nil {
		packers.Put(r.packer)
	}
	*r = records{}
}

// keep stores the record that appendTo makes.
func (r *records) keep(id BlockID, appendTo func([]byte) []byte) {
	if r.byID[id] != nil {
		return
	}
	if cap(r.room) < blockBytes {
		b := borrowBuffer(maxPieceBytes)
		r.buffers, r.room = append(r.buffers, b), b.bytes[:0]
	}
	record := appendTo(r.room)
	r.byID[id], r.room = record, record[len(record):]
}

func (r *records) pack(id BlockID, page []byte) {
	r.keep(id, func(b []byte) []byte { return r.packer.pack(b, id, page) })
}

// add keeps a record as it is, if it is sound.
func (r *records) add(id BlockID, record []byte) bool {
	if !r.packer.unpack(r.packer.scratch[:], id, record) {
		return false
	}
	r.keep(id, func(b []byte) []byte { return append(b, record...) })
	return true
}

// page returns a block's page, which the next call overwrites.
func (r *records) page(id BlockID) (_ []byte, ok bool) {
	page := r.packer.scratch[:]
	return page, r.packer.unpack(page, id, r.byID[id])
}

// gather adds up to MaxReadPages blocks, each from the cheapest place: img's hot files, the source, or the rest of img.
// Either may be nil.
func (r *records) gather(ctx context.Context, ids []BlockID, img *Image, source Source) error {
	if img != nil {
		read, err := img.readRecords(ctx, pace.Background, img.hot.placesOf(ids))
		if err != nil {
			return err
		}
		for i, record := range read.records {
			r.add(ids[i], record)
		}
		read.release()
	}
	var sourced, rest []BlockID
	for _, id := range r.lacking(ids) {
		if source != nil && source.Has(id) {
			sourced = append(sourced, id)
		} else {
			rest = append(rest, id)
		}
	}
	if len(sourced) > 0 {
		err := source.Read(sourced, func(page []byte) {
			if given, same := img.compareGiven(sourced[0], page); given && !same { // see gatherOlder
				rest = append(rest, sourced[0])
			} else {
				r.pack(sourced[0], page)
			}
			sourced = sourced[1:]
		})
		if err != nil {
			return err
		}
	}
	if len(rest) == 0 {
		return nil
	} else if img == nil {
		return errNotStored
	}
	return r.gatherStored(ctx, rest, img)
}

func (r *records) lacking(ids []BlockID) []BlockID {
	return slices.DeleteFunc(slices.Clone(ids), func(id BlockID) bool { return r.byID[id] != nil })
}

// gatherStored takes the sound records of img's layers as they are, and packs the other blocks.
func (r *records) gatherStored(ctx context.Context, ids []BlockID, img *Image) error {
	_, err := img.readLayered(ctx, pace.Background, ids, func(i int, _ position, record []byte) error {
		r.add(ids[i], record)
		return nil
	}, nil)
	if ids = r.lacking(ids); err != nil || len(ids) == 0 {
		return err
	}
	pages, err := img.read(ctx, pace.Background, ids)
	for i := range pages.Count() {
		r.pack(ids[i], pages.Page(i))
	}
	pages.Release()
	return err
}

// eachRecord passes use a sound record of each block of the spans, in order.
func (img *Image) eachRecord(ctx context.Context, spans []span, use func(id BlockID, record []byte) error) error {
	for ids := range batches(spans) {
		r := newRecords(img.opts)
		err := r.gatherStored(ctx, ids, img)
		for i := 0; i < len(ids) && err == nil; i++ {
			err = use(ids[i], r.byID[ids[i]])
		}
		if r.release(); err != nil {
			return err
		}
	}
	return nil
}
