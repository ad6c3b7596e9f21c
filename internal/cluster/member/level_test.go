package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/format"
	"tidewell/internal/peer"
)

func TestAnEarlierReleaseStaysOutOnceAllAreUpgraded(t *testing.T) {
	lists := start(t, configs(t, 2, 2)...)
	requireAllSee(t, lists, 2, 0)
	l := lists[0]
	earlier := record{Node: Node{ID: peer.NewID(), Name: "earlier"}}
	enter := func(level format.Level) (joining, returning error) {
		_, joining = l.serveGreeting(t.Context(), 0, greeting{ID: peer.NewID(), Level: level})
		_, returning = l.serveWitness(t.Context(), earlier.ID, witnessRequest{Level: level})
		return joining, returning
	}

	l.declare(earlier, Down)
	joining, returning := enter(0)
	require.NoError(t, joining, "the upgrade is under way")
	require.NoError(t, returning)

	l.Retire(earlier.ID)
	joining, returning = enter(0)
	require.ErrorIs(t, joining, errOutgrown)
	require.ErrorIs(t, returning, errOutgrown)
	joining, returning = enter(format.Current)
	require.NoError(t, joining)
	require.NoError(t, returning)
}
