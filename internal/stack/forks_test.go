package stack

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
)

func TestAReplicaThatWasSetAsideNeedsItsReleases(t *testing.T) {
	dir, fork := t.TempDir(), group.Fork{Group: directory.GroupID(app.NewID("shop")), Kind: group.SetAside}
	record, err := ledger.Record{Kind: ledger.KindRelease, Release: app.Release{Version: 1, Bundle: "forgotten"}}.Encode()
	require.NoError(t, err)
	log := core.Founding([]peer.ID{1})
	log.Entries = []*raftpb.Entry{{Term: new(log.Term), Data: record}}
	require.NoError(t, os.Mkdir(filepath.Join(dir, fork.Name()), 0o700))
	require.NoError(t, wal.Create(disk.OS{}, filepath.Join(dir, fork.Name()), log))
	groups, err := group.NewHost(group.Options{
		Dir: dir, Self: 1, Transport: struct{ group.Transport }{}, Open: func(group.ID, string) (group.Machine, error) { return nil, os.ErrInvalid },
	})
	require.NoError(t, err)
	defer groups.Close()

	needs, err := (&Manager{Options: Options{Groups: groups, Ledgers: &ledger.Set{}}}).ForksNeed()
	require.NoError(t, err)
	require.Equal(t, map[string]bool{"forgotten": true}, needs.Bundles())
}
