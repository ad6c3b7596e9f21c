package capture

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWhatASurveyMakesOfAProcessThatTouchedMuch(t *testing.T) {
	t.Parallel()
	areas := func(count int, kind traits, residentPages, touchedPages uint64) []mapping {
		m := mapping{residentBytes: residentPages * pageBytes, touchedBytes: touchedPages * pageBytes}
		m.Traits, m.Protection = kind, unix.PROT_READ|unix.PROT_WRITE
		return slices.Repeat([]mapping{m}, count)
	}
	v8 := func(count int, touchedPages uint64) []mapping { return areas(count, dontFork, 64, touchedPages) }
	arena := areas(1, 0, 4000, 1500)
	type verdict struct {
		pages                    uint64
		broad, stirred, glimpsed bool
	}
	for name, c := range map[string]struct {
		heap []mapping
		want verdict
	}{
		"a request":              {slices.Concat(v8(500, 1), v8(3500, 0)), verdict{pages: 2000}},
		"a walk of the heads":    {slices.Concat(v8(100, 3), v8(7900, 1)), verdict{pages: 1800}},
		"a swept young heap":     {slices.Concat(v8(128, 64), v8(500, 1), v8(3500, 0)), verdict{pages: 2000}},
		"a full collection":      {v8(4000, 64), verdict{pages: 1500, stirred: true}},
		"an interpreter's page":  {areas(1, 0, 40000, 15000), verdict{broad: true}},
		"an import of bulk data": {areas(1, 0, 40000, 39000), verdict{}},
		"many routes":            {areas(1, 0, 200000, 20000), verdict{broad: true}},

		"in a lull, many routes":           {areas(1, 0, 200000, 20000), verdict{pages: 21500, broad: true, glimpsed: true}},
		"in a lull, many routes of V8":     {slices.Concat(v8(2000, 8), v8(2000, 0)), verdict{pages: 17500, glimpsed: true}},
		"in a lull, too many to list":      {areas(1, 0, 200000, 60000), verdict{broad: true}},
		"in a lull, much of the process":   {areas(1, 0, 80000, 40000), verdict{broad: true}},
		"in a lull, one to be taken whole": {areas(1, 0, 50000, 15000), verdict{broad: true}},
		"in a lull, a full collection":     {v8(4000, 64), verdict{pages: 1500, stirred: true}},
	} {
		p := &surveyed{liveProcess: &liveProcess{mappings: slices.Concat(c.heap, arena)}}
		var touched []*mapping
		for i := range p.mappings {
			if p.mappings[i].touchedBytes > 0 {
				touched = append(touched, &p.mappings[i])
			}
		}
		if touched = p.ofRequests(touched, strings.HasPrefix(name, "in a lull")); p.stirred {
			touched = besideTheHeap(touched, nil)
		}
		require.Equal(t, c.want, verdict{touchedPages(touched...), p.broad, p.stirred, p.glimpsed}, name)
	}
}
