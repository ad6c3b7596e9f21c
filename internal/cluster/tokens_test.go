package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/token"
)

func TestRevokingAnAbsentTokenSparesLaterOnes(t *testing.T) {
	nodes, ctx := newNodesAlone(t, 3), t.Context()
	start(nodes...)
	tokens := token.Store{Directory: nodes[0].Directory}
	require.ErrorIs(t, tokens.Revoke(ctx, "ci"), token.ErrUnknown)
	_, err := tokens.Create(ctx, token.Grant{Name: "ci", Metrics: true})
	require.NoError(t, err)
	archived, _, err := tokens.Export(ctx, &directory.Gaps{})
	require.NoError(t, err)
	lost := func() map[string][]byte {
		retired, err := tokens.Directory.Retirements(ctx)
		require.NoError(t, err)
		lost, err := token.Lost(archived, nil, retired)
		require.NoError(t, err)
		return lost
	}
	require.NoError(t, tokens.Directory.Delete(ctx, directory.TokenKeyPrefix+"ci", directory.AnyVersion))
	require.Contains(t, lost(), "ci")
	require.ErrorIs(t, tokens.Revoke(ctx, "ci"), token.ErrUnknown)
	require.Empty(t, lost())
}
