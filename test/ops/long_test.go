//go:build long

package ops

import (
	"testing"

	"tidewell/test/harness"
)

// earlierBuilds are commits whose clusters may be in use: 0.1, and main since.
var earlierBuilds = []string{"8e5cc0a", "4b00ab4"}

// The called app may boot, if it sleeps on an upgraded node and wakes on one that is not.
func TestRollingUpgradeLosesNoRequestAndNoEarlierImage(t *testing.T) {
	t.Parallel()
	for _, commit := range earlierBuilds {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, commit)})
			rollOver(t, c, func(got counters, want int) bool { return got.Database == want })
		})
	}
}

// Images go both ways between the two builds, so no part boots.
func TestRollingUpgradeFromTheLastReleaseLosesNoImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "c14f7b6")})
	rollOver(t, c, func(got counters, want int) bool { return got == counters{want, want, want} })
}
