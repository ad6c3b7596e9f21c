package pager

import (
	"context"
	"encoding/binary"
	"slices"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/pace"
)

// A boot draws new addresses, but it loads the same code and much of the same data. So a working set outlasts it as
// landmarks: hashes of short stretches of its pages, which the first save after the boot looks for as it reads every page.
// A wrong match only has a page read ahead for nothing. See journal/design/working-set-by-content.md.

const (
	// A landmark covers so many words, and one place in 1<<rarityBits has one.
	landmarkWords, rarityBits = 8, 4
	// A page gives one landmark for each stretch of this many bytes, since objects need not keep their neighbours.
	landmarkEvery = 1024
	// mostOnPage bounds the work for a page that repeats a pattern.
	mostOnPage = 3 * pageSize / 8 >> rarityBits
	// mostLandmarks are those of 128 MB, and take 4.5 MB.
	mostLandmarks = 128 << 20 / landmarkEvery
	// A landmark that is on more pages of one process says nothing about any.
	mostSightings = 2
)

// landmark is a hash, and where on its page the words end that it covers.
type landmark struct {
	hash uint64
	end  int
}

// appendLandmarks appends those of a page. Their content alone decides which places have one, and all addresses count as the same.
func appendLandmarks(marks []landmark, content []byte) []landmark {
	var hash, last uint64
	page, most := (*[pageSize]byte)(content), len(marks)+mostOnPage
	for at := 0; at <= pageSize-8; at += 8 {
		word := binary.LittleEndian.Uint64(page[at:])
		if word>>36-1 < 1<<11-1 {
			word = min(word&(1<<32-1), 1) // V8 keeps small numbers in the upper half
		}
		word = (word + 1) * 0x9e3779b97f4a7c15
		hash = hash<<(64/landmarkWords) + (word ^ word>>32)
		if hash>>(64-rarityBits) == 0 && hash != last && at >= 8*(landmarkWords-1) {
			if marks, last = append(marks, landmark{hash, at + 8}), hash; len(marks) == most {
				break
			}
		}
	}
	return marks
}

// Precedent stands for the working set of an earlier boot of the same program. It does not change once it is read.
type Precedent struct {
	processes int
	wasWoken  bool // by a visitor
	landmarks map[uint64]recollection
}

// recollection is a landmark's share of its page's chance.
type recollection struct {
	policy.Recollection
	processes uint16 // a bit for each that had it
}

func processBit(index int) uint16 { return 1 << (index % 16) }

// ReadPrecedent reads the working set of an image's processes, until it meets damage or ctx ends. It returns nil if that gives nothing.
func ReadPrecedent(ctx context.Context, dir string, ref image.Ref, opts image.Options) *Precedent {
	opts.FetchBlock = nil
	img, err := image.Open(dir, ref, opts)
	if err != nil {
		return nil
	}
	defer img.Close()
	l, err := decodeLayout(img.Layout, len(img.Memories))
	if err != nil {
		return nil
	}
	pr := &Precedent{len(l.Spaces), l.Wakes > 0, map[uint64]recollection{}}
	if pr.read(ctx, img); len(pr.landmarks) == 0 {
		return nil
	}
	return pr
}

func (pr *Precedent) read(ctx context.Context, img *image.Image) {
	type listed struct {
		image.HotPage
		memory int
	}
	index := 0
	for _, later := range []bool{false, true} {
		var half []listed
		for memory, h := range img.HotPages(later) {
			half = append(half, listed{h, memory})
		}
		for part := range slices.Chunk(half, image.MaxReadPages) {
			piece, err := img.ReadHot(ctx, pace.Load, index)
			if index++; err != nil {
				return
			}
			pages, err := piece.Unpack(ctx)
			if piece.Release(); err != nil {
				return
			}
			for i, h := range part {
				pr.add(h.memory, h.HotPage, pages.Page(i))
			}
			if pages.Release(); len(pr.landmarks) >= mostLandmarks || ctx.Err() != nil {
				return
			}
		}
	}
}

// add takes the landmark nearest to the middle of each stretch of a page. Shared memory gives none.
func (pr *Precedent) add(memory int, h image.HotPage, content []byte) {
	if memory >= pr.processes {
		return
	}
	var room [mostOnPage]landmark
	var chosen [pageSize / landmarkEvery]landmark
	offCentre := func(m landmark) int { off := (m.end-1)%landmarkEvery - landmarkEvery/2; return max(off, -off) }
	for _, m := range appendLandmarks(room[:0], content) {
		if best := &chosen[(m.end-1)/landmarkEvery]; best.end == 0 || offCentre(m) < offCentre(*best) {
			*best = m
		}
	}
	marks := slices.DeleteFunc(chosen[:], func(m landmark) bool { return m.end == 0 })
	for _, m := range marks {
		known := pr.landmarks[m.hash]
		if len(pr.landmarks) < mostLandmarks {
			pr.landmarks[m.hash] = recollection{known.Or(policy.Recall(h, len(marks))), known.processes | processBit(memory)}
		}
	}
}

// search looks for a precedent's landmarks in one process. A nil one ignores its pages.
type search struct {
	*Precedent
	process uint16 // the bits of those whose landmarks count
	seen    map[uint64]sightings
}

type sightings struct {
	pages [mostSightings]uint64
	count int
}

// searchIn returns the search for one of so many processes. If the tree has kept its shape, each looks only for its own
// landmarks: a server has the same objects as its workers, and uses few. pr may be nil.
func (pr *Precedent) searchIn(index, processes int) *search {
	if pr == nil {
		return nil
	}
	s := &search{Precedent: pr, process: ^uint16(0), seen: map[uint64]sightings{}}
	if processes == pr.processes {
		s.process = processBit(index)
	}
	return s
}

func (s *search) note(page uint64, content []byte) {
	if s == nil {
		return
	}
	var room [mostOnPage]landmark
	for _, m := range appendLandmarks(room[:0], content) {
		if s.landmarks[m.hash].processes&s.process != 0 {
			s.sight(m.hash, page)
		}
	}
}

func (s *search) sight(hash, page uint64) {
	if seen := s.seen[hash]; seen.count <= mostSightings && !slices.Contains(seen.pages[:seen.count], page) {
		seen.pages[seen.count%mostSightings] = page
		seen.count++
		s.seen[hash] = seen
	}
}

// recalled returns what the landmarks on each page say together. s may be nil.
// That fades whenever requests have added pages, or the working set would grow with each boot.
func (s *search) recalled(hadRequests bool) map[uint64]policy.Recollection {
	if s == nil {
		return nil
	}
	pages := map[uint64]policy.Recollection{}
	for hash, seen := range s.seen {
		if seen.count <= mostSightings {
			says := s.landmarks[hash].Recollection
			if hadRequests || s.wasWoken {
				says = says.Faded()
			}
			for _, page := range seen.pages[:seen.count] {
				pages[page] = pages[page].And(says)
			}
		}
	}
	return pages
}
