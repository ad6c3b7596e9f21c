package image

// In a heap of opaque data the skeleton lies in islands, a page or two in every few dozen, and each would take
// a read. So a writer can gather them, and store them side by side. See journal/design/skeleton-side-by-side.md.

const (
	// gatheredBytes are written in a row, and so come in one read.
	gatheredBytes = MaxReadPages * PageSize
	// Each change between skeleton and data takes an extent in the manifest. On average
	// there may be one in pagesPerChange, and savedChanges more where they are dense.
	pagesPerChange, savedChanges = 8, 64
)

// gathering is the skeleton's records that have yet to be written. They have IDs of their own, so that they form long runs.
type gathering struct {
	on      bool
	next    BlockID
	records []byte
	sizes   []int
	current bool // the last page was gathered
	owed    int  // pages, for the changes so far
}

// GatherSkeleton says whether Append stores the pages that pack apart from the others.
func (w *Writer) GatherSkeleton(on bool) { w.skeleton.on = on }

// takes notes a page's record of that size, and reports whether to gather it.
func (g *gathering) takes(recordBytes int) bool {
	g.owed = max(g.owed-1, 0)
	if packs := recordBytes < blockBytes; packs != g.current && g.owed < savedChanges*pagesPerChange {
		g.current, g.owed = packs, g.owed+pagesPerChange
	}
	return g.on && g.current
}

// gather takes the record of the block before skeleton.next.
func (w *Writer) gather(record []byte) error {
	g := &w.skeleton
	if g.records, g.sizes = append(g.records, record...), append(g.sizes, len(record)); len(g.records) < gatheredBytes {
		return nil
	}
	return w.writeGathered()
}

func (w *Writer) writeGathered() error {
	g := &w.skeleton
	id, rest := g.next-BlockID(len(g.sizes)), g.records
	for i, size := range g.sizes {
		if err := w.out.appendRecord(id+BlockID(i), rest[:size]); err != nil {
			return err
		}
		rest = rest[size:]
	}
	g.records, g.sizes = g.records[:0], g.sizes[:0]
	return nil
}
