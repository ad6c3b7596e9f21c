package ledger_test

import (
	"encoding/binary"
	"path/filepath"
	"slices"
	"syscall"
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

func TestDeletingMuchGivesTheDiskItsRoomBackWhileTheStackIsInUse(t *testing.T) {
	const version, setBlock, free, inode, blockBytes, blocksEach, batches = 1, 2, 5, 2, 4096, 256, 40
	peers, tuning := peertest.New(t, 1)[0], core.DefaultTuning
	tuning.Linger, tuning.PinnedLinger, tuning.CheckpointBytes = time.Hour, time.Hour, 1<<30
	host, err := group.NewHost(group.Options{
		Dir: t.TempDir(), Self: peers.Self(), Transport: loopback{peers}, Tuning: tuning,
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
	var seq uint64
	write := func(batch []byte) {
		seq++
		record, err := ledger.Record{Kind: ledger.KindWrite, Part: app.Web, Epoch: tenure.Epoch(), Seq: seq, Batch: batch}.Encode()
		require.NoError(t, err)
		_, _, err = log.Propose(record).Wait(t.Context())
		require.NoError(t, err)
	}
	isMostlyKept := func() bool {
		var stat syscall.Stat_t
		err := syscall.Stat(filepath.Join(host.MachineDir("shop"), string(app.Web), "blocks.0"), &stat)
		return err != nil || stat.Blocks*512 > batches*blocksEach*blockBytes/2
	}
	for first := uint64(0); first < batches*blocksEach; first += blocksEach {
		batch := []byte{version}
		for block := first; block < first+blocksEach; block++ {
			batch = binary.AppendUvarint(binary.AppendUvarint(append(batch, setBlock, inode), block), blockBytes)
			batch = append(batch, slices.Repeat([]byte{'x'}, blockBytes)...)
		}
		write(batch)
	}
	require.NoError(t, tenure.Machine().Checkpoint())
	require.True(t, isMostlyKept())
	write([]byte{version, free, inode})
	require.Eventually(t, func() bool { return !isMostlyKept() }, time.Minute, 10*time.Millisecond)
}
