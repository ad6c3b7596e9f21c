package image

import (
	"errors"
	"math"
	"sort"

	"github.com/zeebo/xxh3"
)

// Content is what an image says, wherever its blocks lie.
type Content struct {
	Meta     []byte // the engine's
	Layout   []byte // the pager's
	Memories []Memory
}

// Memory is one address space or shared object. Pages in no extent are zeros.
type Memory struct {
	Extents []Extent  // in page order
	Hot     []HotPage // the working set, in page order
}

// Extent says that Count pages from Page on are the blocks from ID on.
type Extent struct {
	Page    uint64 // an address or offset, divided by PageSize
	ID      BlockID
	Count   uint32
	Ordinal uint32 // how many pages the earlier extents hold
}

// HotPage is a member of the working set.
type HotPage struct {
	Page  uint64
	ID    BlockID // 0 if the hot file has no block for it
	Later bool    // it lies in the second half of the hot file
	Usage [7]byte // the pager's notes on how the page has been used
}

// maxPage is the end of the largest x86-64 address space.
const maxPage = 1 << 57 / PageSize

// End returns the page after the extent's last.
func (e Extent) End() uint64 { return e.Page + uint64(e.Count) }

func (e Extent) blocks() span { return span{e.ID, e.ID + BlockID(e.Count)} }

// Clip returns the part of e within the pages [start, end), which must overlap it.
func (e Extent) Clip(start, end uint64) Extent {
	start, end = max(start, e.Page), min(end, e.End())
	skip := start - e.Page
	return Extent{Page: start, ID: e.ID + BlockID(skip), Count: uint32(end - start), Ordinal: e.Ordinal + uint32(skip)}
}

// Pages returns how many pages the extents hold.
func (m *Memory) Pages() int {
	if len(m.Extents) == 0 {
		return 0
	}
	last := m.Extents[len(m.Extents)-1]
	return int(last.Ordinal) + int(last.Count)
}

// From returns the extents that end after page.
func (m *Memory) From(page uint64) []Extent {
	return m.Extents[sort.Search(len(m.Extents), func(i int) bool { return m.Extents[i].End() > page }):]
}

// At returns the one-page extent for page, if it is stored.
func (m *Memory) At(page uint64) (Extent, bool) {
	if rest := m.From(page); len(rest) > 0 && rest[0].Page <= page {
		return rest[0].Clip(page, page+1), true
	}
	return Extent{}, false
}

// Add appends pages that lie after all that m has.
func (m *Memory) Add(page uint64, id BlockID, count uint32) {
	if n := len(m.Extents); n > 0 {
		if last := &m.Extents[n-1]; last.End() == page && last.ID+BlockID(last.Count) == id {
			last.Count += count
			return
		}
	}
	m.Extents = append(m.Extents, Extent{Page: page, ID: id, Count: count, Ordinal: uint32(m.Pages())})
}

func (m *Memory) check() error {
	var end, pages uint64
	for _, e := range m.Extents {
		if e.Page < end || e.Page >= maxPage || e.Count == 0 || uint64(e.Ordinal) != pages || !validBlocks(e.ID, e.Count) {
			return errors.New("extents are out of order")
		}
		end, pages = e.End(), pages+uint64(e.Count)
	}
	if pages > math.MaxUint32 {
		return errors.New("extents hold too many pages")
	}
	end = 0
	for _, h := range m.Hot {
		if h.Page < end || h.Page >= maxPage {
			return errors.New("working set is out of order")
		}
		end = h.Page + 1
	}
	return nil
}

// liveBlocks returns the blocks that c uses, sorted and merged.
func (c *Content) liveBlocks() []span {
	extents := 0
	for _, m := range c.Memories {
		extents += len(m.Extents)
	}
	all := make([]span, 0, extents)
	for _, m := range c.Memories {
		for _, e := range m.Extents {
			all = append(all, e.blocks())
		}
	}
	return merge(all)
}

// Bytes returns the size of the pages, with those that have one block counted once.
func (c *Content) Bytes() (bytes int64) {
	for _, s := range c.liveBlocks() {
		bytes += int64(s.End-s.Start) * PageSize
	}
	return bytes
}

func (c *Content) encode() []byte {
	sections := [][]byte{c.Meta, c.Layout}
	for _, m := range c.Memories {
		sections = append(sections, tableBytes(m.Extents), tableBytes(m.Hot))
	}
	return appendSections(nil, sections...)
}

func digest(b []byte) [16]byte { return xxh3.Hash128(b).Bytes() }

// decodeContent returns a view of b.
func decodeContent(b []byte, ref Ref) (Content, error) {
	if digest(b) != ref.Digest {
		return Content{}, errors.New("manifest is damaged, or is not the sealed one")
	}
	r := sectionReader{rest: b}
	c := Content{Meta: r.next(), Layout: r.next()}
	for len(r.rest) > 0 && r.err == nil {
		m := Memory{Extents: nextTable[Extent](&r), Hot: nextTable[HotPage](&r)}
		if err := m.check(); err != nil {
			return Content{}, err
		}
		c.Memories = append(c.Memories, m)
	}
	return c, r.err
}
