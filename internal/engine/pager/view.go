package pager

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// view says which pages of the image a space would have at its addresses. Its lists are in address
// order, and replaced rather than changed. Whether a page still is there is for markers to say.
type view struct {
	// private shows each page of the space's own store at one address at most: at first, where it was saved.
	private []mapping
	shared  []mapping // some may be gone; see mapsObject
}

var unmoved = []mapping{{Pages: allPages}}

// place is a page of a space, seen as a page of the store behind it.
type place struct {
	store  *store
	object *object // nil for private memory
	page   uint64
	limit  pageRange // the store's pages that the space sees there
}

// resolve finds what is at a page of the space.
func (s *space) resolve(page uint64) place {
	defer s.unshare(s.share())
	return s.resolveLocked(page)
}

func (s *space) resolveLocked(page uint64) place {
	for m := range mappingsFrom(s.shared, onePage(page)) {
		o := s.pager.objects[m.Object]
		return place{store: o.store, object: o, page: m.toStore(page), limit: m.objectPages()}
	}
	for m := range mappingsFrom(s.view.private, onePage(page)) {
		return place{store: s.private, page: m.toStore(page), limit: m.objectPages()}
	}
	return place{store: s.private, limit: onePage(0)} // no process has a page 0
}

// storedAt yields the pages of the private store that are shown at r. It needs s.mu.
func (s *space) storedAt(r pageRange) iter.Seq[pageRange] {
	return func(yield func(pageRange) bool) {
		for m := range mappingsFrom(s.view.private, r) {
			if !yield(m.clip(r).objectPages()) {
				return
			}
		}
	}
}

// mapping says that a space sees a shared object, or its private store, at Pages.
type mapping struct {
	Pages  pageRange `cbor:"1,keyasint"`
	Object int       `cbor:"2,keyasint"`
	First  uint64    `cbor:"3,keyasint"` // the object's page at Pages.Start
}

// objectPages returns the object's pages that are mapped.
func (m mapping) objectPages() pageRange { return between(m.First, m.First+m.Pages.count()) }

func (m mapping) toStore(page uint64) uint64 { return page - m.Pages.Start + m.First }

func (m mapping) toSpace(stored uint64) uint64 { return stored - m.First + m.Pages.Start }

// clip returns the part that lies in r, which must not be empty.
func (m mapping) clip(r pageRange) mapping {
	part, _ := m.Pages.intersect(r)
	return mapping{Pages: part, Object: m.Object, First: m.toStore(part.Start)}
}

// mappingsFrom yields, whole, the mappings that reach into r.
func mappingsFrom(list []mapping, r pageRange) iter.Seq[mapping] {
	return func(yield func(mapping) bool) {
		for _, m := range list[sort.Search(len(list), func(i int) bool { return list[i].Pages.End > r.Start }):] {
			if m.Pages.Start >= r.End || r.Start >= r.End || !yield(m) {
				return
			}
		}
	}
}

// mappingsWithin returns the parts of the mappings that lie in r.
func mappingsWithin(list []mapping, r pageRange) (parts []mapping) {
	for m := range mappingsFrom(list, r) {
		parts = append(parts, m.clip(r))
	}
	return parts
}

// replaceMappings returns the list with nothing at r, and with those added that have room then.
func replaceMappings(list []mapping, r pageRange, added ...mapping) []mapping {
	list = slices.Concat(mappingsWithin(list, between(0, r.Start)), added, mappingsWithin(list, between(r.End, allPages.End)))
	slices.SortFunc(list, func(a, b mapping) int { return cmp.Compare(a.Pages.Start, b.Pages.Start) })
	return list
}
