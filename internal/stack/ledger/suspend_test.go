package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
)

func TestNoCallIsMadeUpForTheTimeOfASuspension(t *testing.T) {
	peers := peertest.New(t, 1)[0]
	host, err := group.NewHost(group.Options{
		Dir: t.TempDir(), Self: peers.Self(), Transport: loopback{peers}, Tuning: core.DefaultTuning,
		Open: func(id group.ID, dir string) (group.Machine, error) { return new(ledger.Set).Open(app.ID(id), dir) },
	})
	require.NoError(t, err)
	defer host.Close()
	require.NoError(t, host.Create(t.Context(), "shop", []peer.ID{peers.Self()}))
	log, err := host.Open("shop")
	require.NoError(t, err)
	defer log.Close()
	tenure, err := ledger.Claim(t.Context(), log, ledger.Activation{Owner: peers.Self(), Nonce: 1})
	require.NoError(t, err)

	now := time.Now()
	require.NoError(t, tenure.Commit(ledger.Record{
		Kind: ledger.KindRelease, Release: app.Release{Version: 1, Schedules: []app.Schedule{{Cron: "@hourly", Path: "/"}}},
		Watch: ledger.Watch{Version: 1, SinceUnix: now.Add(-2 * time.Hour).Unix()},
	}))
	require.NoError(t, tenure.Commit(ledger.Record{Kind: ledger.KindSuspend, Suspended: app.SuspendedAlone}))
	require.True(t, tenure.Machine().State().Missed(now.Add(-time.Hour)))
	require.NoError(t, tenure.Commit(ledger.Record{Kind: ledger.KindSuspend}))
	require.False(t, tenure.Machine().State().Missed(now.Add(-time.Hour)))
	require.True(t, tenure.Machine().State().Missed(now.Add(time.Hour)))
}
