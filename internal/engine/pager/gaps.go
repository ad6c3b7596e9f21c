package pager

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"

	"golang.org/x/sys/unix"
)

// Gap is a range of addresses that was not mapped, inside an Area that joins several mappings.
// It stays out of bounds after the restore: touching it raises SIGBUS, or EFAULT in a system call.
type Gap struct{ Start, End uint64 }

// gapList is a sorted list of ranges, such as gaps. It is replaced rather than changed.
type gapList []pageRange

// from returns the gaps that end after page.
func (g gapList) from(page uint64) gapList {
	return g[sort.Search(len(g), func(i int) bool { return g[i].End > page }):]
}

// within yields the parts of r that are gaps.
func (g gapList) within(r pageRange) iter.Seq[pageRange] {
	return func(yield func(pageRange) bool) {
		for _, gap := range g.from(r.Start) {
			if part, ok := gap.intersect(r); !ok || !yield(part) {
				return
			}
		}
	}
}

func (g gapList) first(r pageRange) (pageRange, bool) {
	for gap := range g.within(r) {
		return gap, true
	}
	return pageRange{}, false
}

// outside yields the parts of r that are not gaps.
func (g gapList) outside(r pageRange) iter.Seq[pageRange] {
	return func(yield func(pageRange) bool) {
		start := r.Start
		for gap := range g.within(r) {
			if start < gap.Start && !yield(between(start, gap.Start)) {
				return
			}
			start = gap.End
		}
		if start < r.End {
			yield(between(start, r.End))
		}
	}
}

func (g gapList) without(r pageRange) gapList {
	if _, ok := g.first(r); !ok {
		return g
	}
	return slices.AppendSeq(slices.Collect(g.within(between(0, r.Start))), g.within(between(r.End, allPages.End)))
}

// with returns g and the new gaps together.
func (g gapList) with(gaps []Gap) gapList {
	for _, gap := range gaps {
		g = append(g, pagesOf(gap.Start, gap.End))
	}
	slices.SortFunc(g, func(a, b pageRange) int { return cmp.Compare(a.Start, b.Start) })
	return g
}

// MarshalBinary is flat, because a large V8 heap has thousands of gaps and each wake decodes them.
func (g gapList) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, 16*len(g))
	for _, gap := range g {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, gap.Start), gap.End)
	}
	return b, nil
}

// UnmarshalBinary is the reverse of MarshalBinary.
func (g *gapList) UnmarshalBinary(b []byte) error {
	if len(b)%16 != 0 {
		return errors.New("a gap is cut short")
	}
	*g = make(gapList, 0, len(b)/16)
	for row := range slices.Chunk(b, 16) {
		*g = append(*g, between(binary.LittleEndian.Uint64(row), binary.LittleEndian.Uint64(row[8:])))
	}
	return nil
}

// refuse makes a page of a gap fault for good. It needs s.mu.
func (s *space) refuse(page uint64) error {
	if errno := s.fd.poison(page); errno != 0 && errno != unix.EEXIST && errno != unix.ENOENT {
		return fillError(errno)
	}
	return nil
}
