package image

import (
	"cmp"
	"errors"
	"slices"
	"sort"
)

// placement says where one copy of an image keeps its blocks. It may still list dead ones.
type placement struct {
	layers  []layer
	indexes []layerIndex // of the layers
	runs    []run        // in ID order
	hotPlacement
}

type layer struct {
	Name  uint64
	Slots uint64 // blocks in the file
}

// run says that Count blocks from ID on lie in a layer from Slot on.
type run struct {
	ID    BlockID
	Count uint32
	Layer uint16 // index into placement.layers
	Slot  uint16
}

const (
	// layerSlots keeps a layer within 128 MB, which bounds one step of compaction.
	layerSlots = 1 << 15
	maxLayers  = 1 << 12
)

func (l layer) fileName() string { return formatName(l.Name) + layerSuffix }

func (r run) end() BlockID { return r.ID + BlockID(r.Count) }

func (r run) clip(s span) run {
	start, end := max(s.Start, r.ID), min(s.End, r.end())
	return run{ID: start, Count: uint32(end - start), Layer: r.Layer, Slot: r.Slot + uint16(start-r.ID)}
}

func (p *placement) check() error {
	if len(p.layers) > maxLayers || slices.ContainsFunc(p.layers, func(l layer) bool { return l.Slots == 0 || l.Slots > layerSlots }) {
		return errors.New("layers are too many or too large")
	}
	if err := p.hotPlacement.check(); err != nil {
		return err
	}
	var end BlockID
	for _, r := range p.runs {
		if r.ID < end || !validBlocks(r.ID, r.Count) || int(r.Layer) >= len(p.layers) ||
			uint64(r.Slot)+uint64(r.Count) > p.layers[r.Layer].Slots {
			return errors.New("a run of blocks lies outside its layer")
		}
		end = r.end()
	}
	return nil
}

// from returns the runs that end after id.
func (p *placement) from(id BlockID) []run {
	return p.runs[sort.Search(len(p.runs), func(i int) bool { return p.runs[i].end() > id }):]
}

// split divides sorted spans into what p holds and what it lacks.
func (p *placement) split(spans []span) (held []run, lacking []span) {
	for _, s := range spans {
		for _, r := range p.from(s.Start) {
			if r.ID >= s.End {
				break
			}
			if r.ID > s.Start {
				lacking = append(lacking, span{s.Start, r.ID})
			}
			held = append(held, r.clip(s))
			s.Start = r.end()
		}
		if s.Start < s.End {
			lacking = append(lacking, s)
		}
	}
	return held, lacking
}

// adopt adds runs of another placement, and the layers that they lie in. Runs that
// only dead blocks separate become one, which keeps the table short.
func (p *placement) adopt(from *placement, runs []run) {
	p.sortRuns()
	own := placement{runs: p.runs}
	ownBetween := func(a, b run) bool {
		next := own.from(a.ID)
		return len(next) > 0 && next[0].ID < b.ID
	}
	index := map[uint16]uint16{}
	var previous run
	for i, r := range runs {
		if i > 0 && r.Layer == previous.Layer && from.from(previous.ID)[0].end() >= r.end() && !ownBetween(previous, r) {
			last := &p.runs[len(p.runs)-1]
			last.Count = uint32(r.end() - last.ID)
			continue
		}
		previous = r
		if _, ok := index[r.Layer]; !ok {
			index[r.Layer] = uint16(len(p.layers))
			p.layers, p.indexes = append(p.layers, from.layers[r.Layer]), append(p.indexes, from.indexes[r.Layer])
		}
		r.Layer = index[r.Layer]
		p.runs = append(p.runs, r)
	}
	p.sortRuns()
}

func (p *placement) sortRuns() {
	slices.SortFunc(p.runs, func(a, b run) int { return cmp.Compare(a.ID, b.ID) })
}
