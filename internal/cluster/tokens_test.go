package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/clock"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/token"
	"tidewell/internal/peer"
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

func TestANodeWhoseClockIsBehindTakesNoExpiredToken(t *testing.T) {
	const behind = 24 * time.Hour
	nodes, ctx := newNodesAlone(t, 3), t.Context()
	start(nodes...)
	tokens := token.Store{Directory: nodes[0].Directory, Clock: &clock.Clock{
		Wall:      time.Now,
		Witnesses: func() ([]peer.ID, bool) { return []peer.ID{2, 3}, false },
		Ask:       func(context.Context, peer.ID) (time.Duration, error) { return -behind, nil },
	}}
	secret, err := tokens.Create(ctx, token.Grant{Name: "acme/ci", Account: app.NewAccountID("acme"), Role: token.Reader, Expires: time.Now().Add(behind / 2)})
	require.NoError(t, err)
	_, err = tokens.Lookup(ctx, secret)
	require.ErrorIs(t, err, token.ErrExpired)
}
