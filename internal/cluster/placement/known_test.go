package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
	"tidewell/internal/known"
)

func TestANearlyFullSharedDiskStillLooksEmpty(t *testing.T) {
	roomy, crowded := loaded(1, 100, 20<<30, 1), loaded(2, 100, 10<<30, 1)
	roomy.FreeBytes, roomy.DiskBytes = 430<<30, 500<<30
	crowded.FreeBytes, crowded.DiskBytes = 100<<30, 2000<<30
	require.Empty(t, Lighter([]member.Neighbour{roomy, crowded}), "with one node on each disk")

	roomy.Sharers, crowded.Sharers = 3, 3
	known.Bug(t, "shared-disk-looks-empty", func(t known.T) { require.Empty(t, Lighter([]member.Neighbour{roomy, crowded})) })
}
