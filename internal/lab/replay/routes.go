package replay

import (
	"slices"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/trace"
)

// byRoute is the present policy with a set for each route. A page belongs to the routes whose requests were open
// when it faulted, unless a survey or the first answer of all had it. It is loaded when one of those is asked for.
type byRoute struct {
	present
	bits   map[string]uint64   // by path
	routes []map[uint64]uint64 // by memory and page; 0 for all
	wanted uint64
	rest   []hotPage
}

// want reports whether the route is known. One that is not may need any other's pages.
func (b *byRoute) want(path string) (known bool) {
	if _, known = b.bits[path]; !known {
		b.bits[path] = 1 << (len(b.bits) % 64)
	}
	b.wanted |= b.bits[path]
	return known
}

func (b *byRoute) isWanted(h hotPage) bool {
	routes := b.routes[h.memory][h.page]
	return routes == 0 || routes&b.wanted != 0
}

func (b *byRoute) begin(w *wake, first []trace.Request) float64 {
	ahead, behind := b.plan(w)
	for len(b.routes) < len(w.Memories) {
		b.routes = append(b.routes, map[uint64]uint64{})
	}
	b.wanted, b.rest = 0, nil
	known := true
	for _, r := range first {
		known = b.want(r.Path) && known
	}
	var now, later []hotPage
	for _, h := range ahead {
		if b.isWanted(h) {
			now = append(now, h)
		} else {
			b.rest = append(b.rest, h)
		}
	}
	for _, h := range behind {
		if b.isWanted(h) {
			later = append(later, h)
		} else {
			b.rest = append(b.rest, h)
		}
	}
	if !known {
		later, b.rest, b.wanted = append(b.rest, later...), nil, ^uint64(0)
	}
	return w.start(now, later)
}

func (b *byRoute) attend(w *wake, r trace.Request) {
	if !b.want(r.Path) {
		b.wanted = ^uint64(0)
	}
	w.load(w.now, slices.DeleteFunc(slices.Clone(b.rest), func(h hotPage) bool { return !b.isWanted(h) }))
	b.rest = slices.DeleteFunc(b.rest, b.isWanted)
}

func (b *byRoute) learn(w *wake, next []trace.Memory) {
	for _, t := range w.Faults {
		early, touched := b.touched[t.Memory][t.Page]
		_, listed := slices.BinarySearchFunc(b.memories[t.Memory].Hot, t.Page, func(h image.HotPage, page uint64) int { return int(int64(h.Page - page)) })
		if !touched || listed && b.routes[t.Memory][t.Page] == 0 || b.wakes == 0 && early {
			continue
		}
		for _, r := range w.Requests {
			if r.At <= t.At && t.At <= r.Until {
				b.routes[t.Memory][t.Page] |= b.bits[r.Path]
			}
		}
	}
	for _, h := range b.rest { // nothing was learned of these
		if ordinal, stored := w.memories[h.memory].ordinal(h.page); stored {
			w.memories[h.memory].installed[ordinal] = 0
		}
	}
	routes := make([]map[uint64]uint64, len(next))
	for i, from := range w.Heirs {
		if routes[i] = map[uint64]uint64{}; from >= 0 {
			routes[i] = b.routes[from]
		}
	}
	b.routes = routes
	b.present.learn(w, next)
}
