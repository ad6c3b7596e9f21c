//go:build long

package known

import (
	"slices"
	"testing"
	"time"
)

// The slowest script waits for 17 due times of a schedule.
const slowLimit = 25 * time.Minute

func TestSlowBugsStillShow(t *testing.T) {
	strict := slices.Clone(bugs)
	for i, b := range strict {
		if b.kind == racy {
			strict[i].kind = slow
		}
	}
	expectBugs(t, slowLimit, strict, func(b bug) bool { return !b.isQuick() })
}
