package image

import (
	"cmp"
	"slices"
)

// span is a range of blocks.
type span struct{ Start, End BlockID }

// merge sorts the spans and joins those that meet, in place.
func merge(all []span) []span {
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.Start, b.Start) })
	merged := all[:0]
	for _, s := range all {
		merged = appendSpan(merged, s)
	}
	return merged
}

// appendSpan adds a span that starts no earlier than the last.
func appendSpan(spans []span, s span) []span {
	if n := len(spans); n > 0 && s.Start <= spans[n-1].End {
		spans[n-1].End = max(spans[n-1].End, s.End)
		return spans
	}
	return append(spans, s)
}

// spansOf returns the blocks as merged spans. It sorts ids.
func spansOf(ids []BlockID) (spans []span) {
	slices.Sort(ids)
	for _, id := range ids {
		spans = appendSpan(spans, span{id, id + 1})
	}
	return spans
}

// without returns what is left of merged spans if the others are taken away.
func without(spans, others []span) (left []span) {
	for _, s := range spans {
		for len(others) > 0 && others[0].Start < s.End {
			if others[0].Start > s.Start {
				left = append(left, span{s.Start, others[0].Start})
			}
			if s.Start = max(s.Start, others[0].End); s.Start > s.End {
				break
			}
			others = others[1:]
		}
		if s.Start < s.End {
			left = append(left, s)
		}
	}
	return left
}
