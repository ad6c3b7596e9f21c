package fleet

import (
	"fmt"
	"slices"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/witness"
)

// compareStored wants just what the last audit saw. That had waited for the app's open calls, so any later write is a fenced copy's.
func compareStored(got, want witness.Contents) error {
	surplus := map[witness.Row]int{}
	for _, row := range got.Rows {
		surplus[row]++
	}
	for _, row := range want.Rows {
		surplus[row]--
	}
	var differing []int64
	for row, count := range surplus {
		if count != 0 {
			differing = append(differing, row.ID)
		}
	}
	if got.Unsound != "" || len(differing) > 0 || !slices.Equal(got.Appended, want.Appended) {
		return fmt.Errorf("%w: %d rows and %d lines are not the %d and %d of its last audit; the rows of %v differ %s",
			bench.ErrBadRows, len(got.Rows), len(got.Appended), len(want.Rows), len(want.Appended), differing, got.Unsound)
	}
	return nil
}
