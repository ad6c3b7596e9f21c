package image

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// gatherers is how many pieces are read and packed at once.
	gatherers = 4
	// leastKeptBytes of the base are worth a request of their own to a wake.
	leastKeptBytes = 16 << 10
	// deadWeight is how many written bytes a dead one counts for, as wakes read it along.
	deadWeight = 2
)

// keepBase returns the places in the old base at which the blocks can stay, and that file. It returns nothing once
// the dead records, and the unchanged ones that each delta repeats, have together cost as much as a new base would.
func (h *hotSet) keepBase(base hotFile, pieces [][]BlockID) ([]hotPlace, hotFile) {
	places := h.placesOf(slices.Concat(pieces...))
	var kept, unchanged uint64
	for i, at := range places {
		if unchanged += uint64(at.Size); at.File != 0 {
			places[i] = hotPlace{}
		}
	}
	for _, piece := range cutLike(pieces, places) {
		for together := range hotReads(piece) {
			size := 0
			for _, i := range together {
				size += int(piece[i].Size)
			}
			if size >= leastKeptBytes {
				kept += uint64(size)
				continue
			}
			for _, i := range together {
				piece[i] = hotPlace{}
			}
		}
	}
	if base.Waste += deadWeight*(base.Bytes-min(kept, base.Bytes)) + unchanged - kept; base.Waste >= unchanged || h.damaged.Load() {
		return nil, hotFile{}
	}
	return places, base
}

// hotOutput appends records to the new hot files.
type hotOutput struct {
	*output
	writers [2]*outputFile // of placement.hotFiles; nil for one that is kept
}

func (o *hotOutput) add(file int, record []byte) (_ hotPlace, err error) {
	p := &o.placement
	if file == len(p.hotFiles) {
		p.hotFiles = append(p.hotFiles, hotFile{Name: rand.Uint64()})
	}
	f := &p.hotFiles[file]
	if o.writers[file] == nil {
		if o.writers[file], err = o.create(f.fileName()); err != nil {
			return hotPlace{}, err
		}
	}
	o.writers[file].write(record)
	f.Bytes += uint64(len(record))
	return hotPlace{Offset: uint32(f.Bytes) - uint32(len(record)), Size: uint16(len(record)), File: uint16(file)}, nil
}

// writeHot writes a delta with what the base lacks. If the base is new too, it gets all but the fresh blocks, which will change again.
func (w *Writer) writeHot(pieces [][]BlockID) error {
	all, p := slices.Concat(pieces...), &w.out.placement
	var base hotFile
	if w.base != nil && len(w.base.placement.hotFiles) > 0 {
		p.hotPlaces, base = w.base.hot.keepBase(w.base.placement.hotFiles[0], pieces)
	}
	kept := p.hotPlaces != nil
	if kept {
		p.hotFiles = []hotFile{base}
	} else if p.hotPlaces = make([]hotPlace, len(all)); slices.ContainsFunc(all, func(id BlockID) bool { return w.fresh.byID[id] == nil }) {
		p.hotFiles = []hotFile{{Name: rand.Uint64()}}
	}
	out, delta := hotOutput{output: w.out}, len(p.hotFiles)
	var group errgroup.Group
	group.SetLimit(gatherers)
	written := make(chan struct{}) // closed once the pieces so far are
	close(written)
	for piece, places := range cutLike(pieces, p.hotPlaces) {
		ids, turn, done := pieces[piece], written, make(chan struct{})
		written = done
		group.Go(func() error {
			defer close(done)
			older := newRecords(w.out.opts)
			defer older.release()
			err := w.gatherOlder(older, ids, places)
			<-turn
			for i, id := range ids {
				switch record := w.fresh.byID[id]; {
				case err != nil || places[i].Size > 0:
				case record != nil:
					places[i], err = out.add(delta, record)
				case kept:
					places[i], err = out.add(delta, older.byID[id])
				default:
					places[i], err = out.add(0, older.byID[id])
				}
			}
			return err
		})
	}
	return group.Wait()
}

// gatherOlder gets the blocks that have no place and are not fresh. It fails if one that stands for several pages is no longer
// what was appended: the kernel may drop a page that a frozen process has freed lazily, and its zeros must not replace the others.
func (w *Writer) gatherOlder(into *records, ids []BlockID, places []hotPlace) error {
	var wanted []BlockID
	for i, id := range ids {
		if places[i].Size == 0 && w.fresh.byID[id] == nil {
			wanted = append(wanted, id)
		}
	}
	if err := into.gather(w.out.ctx, wanted, w.base, w.source); err != nil {
		return err
	}
	for _, id := range wanted {
		if w.shared[id] {
			if page, _ := into.page(id); w.byContent[digest(page)] != id {
				return fmt.Errorf("block %x changed while it was being saved", id)
			}
		} else if w.draft.hasStored(id) {
			if page, _ := into.page(id); !w.Drafted(id, page) {
				return fmt.Errorf("block %x changed while it was being saved", id)
			}
		}
	}
	return nil
}
