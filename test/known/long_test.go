//go:build long

package known

import (
	"testing"
	"time"
)

// The slowest script waits for 17 due times of a schedule.
const slowLimit = 25 * time.Minute

func TestSlowBugsStillShow(t *testing.T) {
	expectBugs(t, slowLimit, func(b bug) bool { return !b.isQuick() })
}
