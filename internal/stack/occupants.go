package stack

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewell/internal/front/requests"
	"tidewell/internal/stack/life"
)

// describe names a request by its route, and any other visit by its cause.
func (a *Ask) describe() string {
	if a.Route == "" {
		return a.Cause
	}
	return requests.ShowRoute(a.Route)
}

// occupants names the oldest few of the visits that are inside.
func (s *session) occupants() string {
	const named = 3
	s.resident.mu.Lock()
	inside := slices.DeleteFunc(slices.Collect(maps.Values(s.resident.visitors)), func(v *visitor) bool { return v.answer.Verdict != life.Enter })
	s.resident.mu.Unlock()
	slices.SortFunc(inside, func(a, b *visitor) int { return cmp.Compare(a.id, b.id) })
	var names []string
	for _, v := range inside[:min(len(inside), named)] {
		names = append(names, v.ask.describe())
	}
	if len(inside) > named {
		names = append(names, fmt.Sprint(len(inside)-named, " more"))
	}
	return strings.Join(names, ", ")
}

// lastVisit names the visit that last put sleep off, if one has ended.
func (s *session) lastVisit() string {
	if ask := s.lastAsk.Load(); ask != nil {
		return ask.describe()
	}
	return ""
}
