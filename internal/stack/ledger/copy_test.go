package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func openMachine(t *testing.T, dir string) *Machine {
	m, err := new(Set).Open("shop.1", dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = m.Close() })
	return m.(*Machine)
}

// machineWithWrites has had one write to each volume.
func machineWithWrites(t *testing.T) *Machine {
	donor := openMachine(t, t.TempDir())
	apply := func(r Record) {
		encoded, err := r.Encode()
		require.NoError(t, err)
		verdict, err := donor.Apply(donor.Applied()+1, encoded)
		require.NoError(t, err)
		require.Equal(t, Accepted, verdict)
	}
	apply(Record{Kind: KindActivate, Activate: Activation{Owner: 1, Nonce: 1}})
	const version, setBlock, inode = 1, 2, 2
	for i, part := range app.Durable {
		apply(Record{Kind: KindWrite, Part: part, Epoch: donor.State().Epoch, Seq: uint64(i + 1), Batch: []byte{version, setBlock, inode, 0, 1, 'x'}})
	}
	return donor
}

// diffOfBothVolumes returns all that an empty replica lacks of machineWithWrites.
func diffOfBothVolumes(t *testing.T) (index uint64, diff []byte) {
	index, data, err := machineWithWrites(t).Diff(0)
	require.NoError(t, err)
	var stream bytes.Buffer
	_, err = data.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, data.Close())
	return index, stream.Bytes()
}

func TestADiffThatIsCutInItsLastVolumeChangesNone(t *testing.T) {
	index, diff := diffOfBothVolumes(t)
	dir := t.TempDir()
	behind := openMachine(t, dir)
	require.Error(t, behind.Patch(index, bytes.NewReader(diff[:len(diff)-1])))
	require.NoError(t, behind.Close())

	behind = openMachine(t, dir)
	for _, part := range app.Durable {
		store, err := behind.Volume(part)
		require.NoError(t, err)
		require.Zero(t, store.Index(), part)
	}
}

func TestADiffThatIsCutBetweenItsCheckpointsChangesBothVolumes(t *testing.T) {
	index, diff := diffOfBothVolumes(t)
	for _, cut := range app.Durable {
		dir := t.TempDir()
		behind := openMachine(t, dir)
		_, err := behind.Volume(cut)
		require.NoError(t, err)
		obstacle := filepath.Join(dir, string(cut), "checkpoint")
		require.NoError(t, os.MkdirAll(obstacle, 0o700))
		require.Error(t, behind.Patch(index, bytes.NewReader(diff)))
		require.NoError(t, behind.Close())
		require.NoError(t, os.Remove(obstacle))

		behind = openMachine(t, dir)
		for _, part := range app.Durable {
			store, err := behind.Volume(part)
			require.NoError(t, err)
			require.NotZero(t, store.Index(), "%s, cut at %s", part, cut)
		}
		require.NoError(t, behind.Patch(index, bytes.NewReader(diff)), "the diff comes again")
	}
}

func TestASalvagedReplicaPassesOnVolumesThatWentAheadOfItsLog(t *testing.T) {
	index, diff := diffOfBothVolumes(t)
	survivor := openMachine(t, t.TempDir())
	require.NoError(t, survivor.Patch(index, bytes.NewReader(diff)))
	survivor.Salvage(2 * index)

	state := survivor.State()
	for _, part := range app.Durable {
		require.NotZero(t, *state.written(part), part)
	}
}
