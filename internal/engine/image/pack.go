package image

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// gatherers read and pack at once, each gatherPages blocks. Those of several pieces need fewer reads together.
	gatherers, gatherPages = 4, 4 * MaxReadPages
	// leastKeptBytes of the base are worth a request of their own to a wake.
	leastKeptBytes = 16 << 10
	// deadWeight is how many written bytes a dead one counts for, as wakes read it along.
	deadWeight = 2
	// mostHotFiles bounds the reads for one piece, when a stack wakes from its standby's copy.
	mostHotFiles = 6
)

// keepBase returns those of the old places at which the blocks can stay, and their file, the base. It returns nothing once
// the dead records, and the unchanged ones that each delta repeats, have together cost as much as a new base would.
func keepBase(base hotFile, old []hotPlace, pieces [][]BlockID) ([]hotPlace, []hotFile) {
	places := slices.Clone(old)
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
	if base.Waste += deadWeight*(base.Bytes-min(kept, base.Bytes)) + unchanged - kept; base.Waste >= unchanged {
		return nil, nil
	}
	return places, []hotFile{base}
}

// keepFullFiles is keepBase for a standby's copy, which few wakes read. It keeps the largest files that are not mostly dead.
func keepFullFiles(files []hotFile, old []hotPlace) (places []hotPlace, kept []hotFile) {
	live, order := make([]uint64, len(files)), make([]uint16, len(files))
	for _, at := range old {
		live[at.File] += uint64(at.Size)
	}
	for i := range order {
		order[i] = uint16(i)
	}
	order = slices.DeleteFunc(order, func(i uint16) bool { return live[i] < max(leastKeptBytes, files[i].Bytes/2) })
	slices.SortFunc(order, func(a, b uint16) int { return cmp.Compare(live[b], live[a]) })
	order = order[:min(len(order), mostHotFiles-1)]
	for _, i := range order {
		kept = append(kept, files[i])
	}
	places = make([]hotPlace, len(old))
	for i, at := range old {
		if file := slices.Index(order, at.File); file >= 0 && at.Size > 0 {
			places[i] = hotPlace{Offset: at.Offset, Size: at.Size, File: uint16(file)}
		}
	}
	return places, kept
}

// hotOutput appends records to the new hot files.
type hotOutput struct {
	*output
	writers [mostHotFiles]*outputFile // of placement.hotFiles; nil for one that is kept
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

// keepHotFiles places the blocks that stay in the base image's hot files, and returns where that has each block.
func (w *Writer) keepHotFiles(pieces [][]BlockID, all []BlockID) (old []hotPlace) {
	p := &w.out.placement
	if w.base == nil || len(w.base.placement.hotFiles) == 0 {
		return make([]hotPlace, len(all))
	}
	switch old = w.base.hot.placesOf(all); {
	case w.base.hot.damaged.Load():
	case w.standby:
		p.hotPlaces, p.hotFiles = keepFullFiles(w.base.placement.hotFiles, old)
	default:
		p.hotPlaces, p.hotFiles = keepBase(w.base.placement.hotFiles[0], old, pieces)
	}
	return old
}

// writeHot writes a delta with what the kept files lack. If none is kept, a new base gets all but the fresh blocks, which will change again.
func (w *Writer) writeHot(pieces [][]BlockID) error {
	all, p := slices.Concat(pieces...), &w.out.placement
	old := w.keepHotFiles(pieces, all)
	older := len(p.hotFiles) // the file for blocks that are not fresh
	if older == 0 {
		if p.hotPlaces = make([]hotPlace, len(all)); slices.ContainsFunc(all, func(id BlockID) bool { return w.fresh.byID[id] == nil }) {
			p.hotFiles = []hotFile{{Name: rand.Uint64()}}
		}
	}
	out, delta := hotOutput{output: w.out}, len(p.hotFiles)
	var group errgroup.Group
	group.SetLimit(gatherers)
	written := make(chan struct{}) // closed once the batches so far are
	close(written)
	var unplaced []int
	for i, at := range p.hotPlaces {
		if at.Size == 0 {
			unplaced = append(unplaced, i)
		}
	}
	for batch := range slices.Chunk(unplaced, gatherPages) {
		turn, done := written, make(chan struct{})
		written = done
		group.Go(func() error {
			defer close(done)
			gathered := newRecords(w.out.opts)
			defer gathered.release()
			wanted := slices.DeleteFunc(slices.Clone(batch), func(i int) bool { return w.fresh.byID[all[i]] != nil })
			found, err := w.gatherOlder(gathered, pick(all, wanted), pick(old, wanted))
			<-turn
			for _, i := range batch {
				switch {
				case err != nil:
				case len(wanted) > 0 && wanted[0] == i:
					p.hotPlaces[i], err = out.add(older, found[0])
					wanted, found = wanted[1:], found[1:]
				default:
					p.hotPlaces[i], err = out.add(delta, w.fresh.byID[all[i]])
				}
			}
			return err
		})
	}
	return group.Wait()
}

func pick[T any](list []T, indexes []int) []T {
	picked := make([]T, len(indexes))
	for n, i := range indexes {
		picked[n] = list[i]
	}
	return picked
}

// gatherOlder gets blocks that are not fresh. It fails if one that stands for several pages is no longer what was
// appended: the kernel may drop a page that a frozen process has freed lazily, and its zeros must not replace the others.
func (w *Writer) gatherOlder(into *records, ids []BlockID, from []hotPlace) ([][]byte, error) {
	found, err := into.gather(w.out.ctx, ids, from, w.base, w.source)
	for i, record := range found {
		if id, page := ids[i], into.packer.scratch[:]; w.shared[id] && (!into.packer.unpack(page, id, record) || w.byContent[digest(page)] != id) {
			return nil, fmt.Errorf("block %x changed while it was being saved", id)
		}
	}
	return found, err
}
