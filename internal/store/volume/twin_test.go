package volume

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// randomStep returns one system call or a few, to be made alike below two roots.
func randomStep(r *rand.Rand) (name string, step func(root string) (any, error)) {
	somePath := func() string {
		return []string{"", "", "d/", "e/", "d/e/"}[r.IntN(5)] + []string{"a", "b", "c", "d", "e"}[r.IntN(5)]
	}
	someSize := func() int {
		return []int{r.IntN(100), r.IntN(5) * blockBytes, r.IntN(40 << 10), r.IntN(1200 << 10)}[r.IntN(4)]
	}
	a, b, offset, length := somePath(), somePath(), int64(someSize()), someSize()/4+1
	withFile := func(flags int, fn func(*os.File) (any, error)) func(string) (any, error) {
		return func(root string) (any, error) {
			file, err := open(filepath.Join(root, a), flags|unix.O_NOFOLLOW)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			return fn(file)
		}
	}
	call := func(fn func(a, b string) error) func(string) (any, error) {
		return func(root string) (any, error) { return nil, fn(filepath.Join(root, a), filepath.Join(root, b)) }
	}
	data := randomBytes(length)
	if r.IntN(4) == 0 {
		clear(data[r.IntN(length):])
	}
	renameFlags := []uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[r.IntN(4)]
	write := withFile(unix.O_RDWR|unix.O_CREAT, func(f *os.File) (any, error) { return unix.Pwrite(int(f.Fd()), data, offset) })
	read := withFile(unix.O_RDONLY, func(f *os.File) (any, error) {
		// Closing wrote the pages back, so this sends the read to the overlay and the Store.
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
		buf := make([]byte, 2<<20)
		n, err := unix.Pread(int(f.Fd()), buf, 0)
		return string(buf[:max(n, 0)]), err
	})
	steps := []func(string) (any, error){
		write, write, write, read, read, read,
		withFile(unix.O_RDWR, func(f *os.File) (any, error) { return nil, unix.Ftruncate(int(f.Fd()), offset) }),
		withFile(unix.O_RDWR, func(f *os.File) (any, error) { return nil, unix.Fallocate(int(f.Fd()), 0, offset, int64(length)) }),
		withFile(unix.O_RDWR|unix.O_APPEND, func(f *os.File) (any, error) { return f.Write(data) }),
		withFile(unix.O_RDWR|unix.O_TRUNC, func(f *os.File) (any, error) { return nil, f.Chmod(0o751) }),
		call(func(a, _ string) error { return unix.Mkdir(a, 0o755) }),
		call(func(a, _ string) error { return unix.Rmdir(a) }),
		call(func(a, _ string) error { return unix.Unlink(a) }),
		call(func(a, _ string) error { return unix.Unlink(a) }),
		call(unix.Link),
		call(func(a, _ string) error { return unix.Symlink("no/such/target", a) }),
		call(func(a, b string) error { return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, renameFlags) }),
		call(func(a, b string) error { return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, renameFlags) }),
	}
	i := r.IntN(len(steps))
	return fmt.Sprintf("step kind %d on %s, %s at %d+%d", i, a, b, offset, length), steps[i]
}

// The log lags by a random amount, so that reads meet every mix of overlay and Store.
func TestBehavesLikeAPlainFolder(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			f, twin := newFixture(t), t.TempDir()
			f.log.hold(true)
			for range 1500 {
				name, step := randomStep(r)
				want, wantErr := step(twin)
				got, gotErr := step(f.dir)
				require.Equal(t, wantErr, gotErr, name)
				require.True(t, want == got, name)

				switch dice := r.IntN(200); {
				case dice < 40:
					f.fs.mu.Lock()
					f.fs.send()
					f.fs.mu.Unlock()
				case dice < 70:
					f.log.commit(1 + r.IntN(2))
				case dice < 72:
					require.NoError(t, f.store.Checkpoint())
				case dice < 73:
					f.log.hold(false)
					f.sleep()
					f.log.hold(true)
					require.Equal(t, describe(t, twin), describe(t, f.dir))
				}
				if _, bytes := f.log.waiting(); bytes > maxOverlayBytes/2 {
					f.log.commit(10)
				}
			}
			f.log.hold(false)
			f.sleep()
			want := describe(t, twin)
			require.Equal(t, want, describe(t, f.dir))
			require.Equal(t, want, describeStore(t, replayWithCrashes(t, r, f.log.history())))
			require.Equal(t, want, describeStore(t, copyBySnapshot(t, f.store)))

			for name := range want {
				require.NoError(t, os.RemoveAll(f.path(name)))
			}
			f.sleep()
			f.write("frees the orphans", nil)
			require.NoError(t, f.store.Checkpoint())
			require.EqualValues(t, blockBytes+entryCostBytes, f.store.UsedBytes())
			require.LessOrEqual(t, usedSlots(t, f.store), 5, "slots leaked")
		})
	}
}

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
