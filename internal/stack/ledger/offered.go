package ledger

import "slices"

// mostInherited has room for a former home's two bases, for its newest point, and for one more.
const mostInherited = 4

// HasHad reports whether the history is known to lead through a point.
func (h History) HasHad(p Point) bool {
	return slices.Contains(h.Points, p) || slices.Contains(h.Offered, p)
}

// NextOffered takes the IDs of the points that uploads build on, that of the stored one first.
// A home that has not yet learnt that one keeps what the former home may have uploaded.
func (h History) NextOffered(bases []uint64) (offered Points) {
	var inherited Points
	if len(bases) == 0 || bases[0] == 0 {
		inherited = append(slices.Clip(h.Offered), h.Newest())
		inherited = inherited[:min(len(inherited), mostInherited)]
	}
	for _, p := range slices.Concat(h.Offered, h.Points) {
		if (slices.Contains(inherited, p) || slices.Contains(bases, p.ID)) && !slices.Contains(offered, p) {
			offered = append(offered, p)
		}
	}
	return offered
}
