//go:build long

package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
)

// See journal/bugs/open/shared-disk-looks-empty.md.
func TestANearlyFullSharedDiskStillLooksEmpty(t *testing.T) {
	roomy, crowded := loaded(1, 100, 20<<30, 1), loaded(2, 100, 10<<30, 1)
	roomy.FreeBytes, roomy.DiskBytes = 430<<30, 500<<30
	crowded.FreeBytes, crowded.DiskBytes = 100<<30, 2000<<30
	require.Empty(t, Lighter([]member.Neighbour{roomy, crowded}), "with one node on each disk")

	roomy.Sharers, crowded.Sharers = 3, 3
	require.NotEmpty(t, Lighter([]member.Neighbour{roomy, crowded}), "the bug has gone: make this a test of the fix, and close its entry")
}
