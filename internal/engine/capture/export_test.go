package capture

import (
	"testing"

	"tidewell/internal/engine/platform"
)

// ChangeVDSO makes this kernel's vDSO pass for another, until the test ends. The test must not be parallel.
func ChangeVDSO(t *testing.T) {
	before := thisMachine
	t.Cleanup(func() { thisMachine = before })
	thisMachine = func() (platform.Machine, error) {
		m, err := before()
		m.Traits.VDSO++
		return m, err
	}
}

// HasDied is hasDied.
var HasDied = hasDied
