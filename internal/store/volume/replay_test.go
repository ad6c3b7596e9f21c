package volume

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func usedSlots(t *testing.T, store *Store) (count int) {
	var c checkpoint
	require.NoError(t, checkpointFormat.Load(filepath.Join(store.dir, checkpointName), &c))
	for i := 1; i < len(c.Space.Used)*8; i++ {
		count += int(c.Space.Used[i/8] >> (i % 8) & 1)
	}
	return count
}

// replayWithCrashes builds a replica that often loses power. Each block written
// since the last checkpoint then holds its old bytes, its new ones, or garbage.
func replayWithCrashes(t *testing.T, r *rand.Rand, batches [][]byte) *Store {
	dir := t.TempDir()
	store := openStore(t, dir, Options{})
	var synced []byte
	for next, crashes := 0, 0; next < len(batches); {
		require.NoError(t, store.Apply(uint64(next+1), batches[next]))
		next++
		switch dice := r.IntN(30); {
		case dice < 2:
			require.NoError(t, store.Checkpoint())
			synced, _ = os.ReadFile(blocksPath(dir, 0))
		case dice < 3 && crashes < 10:
			crashes++
			require.NoError(t, store.Close())
			disk, _ := os.ReadFile(blocksPath(dir, 0))
			synced = append(synced, make([]byte, max(len(disk)-len(synced), 0))...)
			for at := 0; at < len(disk); at += blockBytes {
				if old := synced[at : at+blockBytes]; !bytes.Equal(old, disk[at:at+blockBytes]) {
					copy(disk[at:], [][]byte{old, nil, randomBytes(512)}[r.IntN(3)])
				}
			}
			require.NoError(t, os.WriteFile(blocksPath(dir, 0), disk, 0o600))
			synced = disk
			store = openStore(t, dir, Options{})
			next = r.IntN(int(store.Index()) + 1) // the log may replay from well before the checkpoint
		}
	}
	return store
}

func copyBySnapshot(t *testing.T, from *Store) *Store {
	snap, err := from.Snapshot()
	require.NoError(t, err)
	defer snap.Close()
	return restoreSnapshot(t, snap)
}

func restoreSnapshot(t *testing.T, snap *Snapshot) *Store {
	var stream bytes.Buffer
	written, err := snap.WriteTo(&stream)
	require.NoError(t, err)
	require.EqualValues(t, stream.Len(), written)
	stream.WriteString("what follows")
	to := openStore(t, t.TempDir(), Options{})
	require.NoError(t, to.Restore(&stream))
	require.Equal(t, "what follows", stream.String())
	require.NoError(t, to.Close())
	return openStore(t, to.dir, Options{})
}
