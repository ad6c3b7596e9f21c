package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/damage/damagetest"
	"tidewell/internal/peer"
	"tidewell/internal/store/group/disk"
)

func TestARewriteWaitsForDescriptors(t *testing.T) {
	for spare := range 2 {
		dir := t.TempDir()
		stored := Contents{State: State{Term: 1, Commit: 1, Checkpoint: 1, Members: Members{Index: 1, Voters: []peer.ID{1}}}, Base: Position{Term: 1, Index: 1}}
		require.NoError(t, Create(disk.OS{}, dir, stored))
		log, _, err := Open(disk.OS{}, dir)
		require.NoError(t, err)
		time.AfterFunc(200*time.Millisecond, damagetest.LeaveDescriptors(t, spare))
		require.NoError(t, log.Rewrite(stored, true))
		require.NoError(t, log.Close())
	}
}
