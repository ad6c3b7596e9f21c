package volume

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

// step is one system call or a few, to be made alike below two roots. It writes at most limit
// bytes, and then returns an int, so that the twin can follow a write that was cut short.
type step func(root string, limit int) (any, error)

// randomStep returns a step that may read into buf.
func randomStep(r *rand.Rand, buf []byte) (name string, s step) {
	somePath := func() string {
		return []string{"", "", "d/", "e/", "d/e/"}[r.IntN(5)] + []string{"a", "b", "c", "d", "e"}[r.IntN(5)]
	}
	someSize := func() int {
		return []int{r.IntN(100), r.IntN(5) * blockBytes, r.IntN(40 << 10), r.IntN(1200 << 10)}[r.IntN(4)]
	}
	a, b, offset, length := somePath(), somePath(), int64(someSize()), someSize()/4+1
	withFile := func(flags int, fn func(fd, limit int) (any, error)) step {
		return func(root string, limit int) (any, error) {
			file, err := open(filepath.Join(root, a), flags|unix.O_NOFOLLOW)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			return fn(int(file.Fd()), min(limit, length))
		}
	}
	call := func(fn func(a, b string) error) step {
		return func(root string, _ int) (any, error) { return nil, fn(filepath.Join(root, a), filepath.Join(root, b)) }
	}
	data := randomBytes(length)
	if r.IntN(4) == 0 {
		clear(data[r.IntN(length):])
	}
	renameFlags := []uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[r.IntN(4)]
	write := withFile(unix.O_RDWR, func(fd, limit int) (any, error) { return unix.Pwrite(fd, data[:limit], offset) })
	create := withFile(unix.O_RDWR|unix.O_CREAT, func(int, int) (any, error) { return nil, nil })
	read := withFile(unix.O_RDONLY, func(fd, _ int) (any, error) {
		if offset%3 > 0 { // closing wrote the pages back, so this sends the read to the overlay and the Store
			_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		}
		n, err := unix.Pread(fd, buf, 0)
		return string(buf[:max(n, 0)]), err
	})
	steps := []step{
		create, create, create, create, write, write, write, write, write, write, read, read, read,
		withFile(unix.O_RDWR, func(fd, _ int) (any, error) { return nil, unix.Ftruncate(fd, offset) }),
		withFile(unix.O_RDWR, func(fd, _ int) (any, error) { return nil, unix.Fallocate(fd, 0, offset, int64(length)) }),
		withFile(unix.O_RDWR|unix.O_APPEND, func(fd, limit int) (any, error) { return unix.Write(fd, data[:limit]) }),
		withFile(unix.O_RDWR, func(fd, _ int) (any, error) { return nil, storeMapped(fd, offset, data, unix.MS_ASYNC) }),
		withFile(unix.O_RDWR|unix.O_TRUNC, func(fd, _ int) (any, error) { return nil, unix.Fchmod(fd, 0o751) }),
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
	kind := fmt.Sprint("step kind ", i)
	if i >= len(steps)-2 {
		kind = renaming
	}
	return fmt.Sprintf("%s on %s, %s at %d+%d", kind, a, b, offset, length), steps[i]
}

// renaming is the one kind of step that may wait for the log.
const renaming = "renaming"

// trickle commits what is held, slowly, until stop.
func (l *testLog) trickle() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for wait.For(ctx, 10*time.Millisecond) {
			l.commit(2)
		}
	})
	return func() { cancel(); running.Wait() }
}

// syncedWrites are the ways to overwrite a file durably, as flags to open it with and what to do then.
var syncedWrites = []struct {
	flags int
	write func(fd int, data []byte) error
}{
	{0, func(fd int, data []byte) error { return errors.Join(pwrite(fd, data, 0), unix.Fsync(fd)) }},
	{0, func(fd int, data []byte) error { return errors.Join(pwrite(fd, data, 0), unix.Fdatasync(fd)) }},
	{0, func(fd int, data []byte) error { return pwrite(fd, data, unix.RWF_DSYNC) }},
	{0, func(fd int, data []byte) error { return storeMapped(fd, 0, data, unix.MS_SYNC) }},
	{unix.O_SYNC, func(fd int, data []byte) error { return pwrite(fd, data, 0) }},
	{unix.O_DSYNC | unix.O_DIRECT, func(fd int, data []byte) error { return pwrite(fd, data, 0) }},
}

func pwrite(fd int, data []byte, flags int) error {
	_, err := unix.Pwritev2(fd, [][]byte{data}, 0, flags)
	return err
}

// newTwin returns a plain file system that counts a file's blocks exactly.
func newTwin(t *testing.T) string { return mountTmpfs(t, t.TempDir()) }

// costOf returns what the files below root should count against a quota.
func costOf(t *testing.T, root string) (total int64) {
	seen := map[uint64]bool{}
	require.NoError(t, filepath.Walk(root, func(path string, info os.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		total += entryCostBytes
		if st := info.Sys().(*syscall.Stat_t); !seen[st.Ino] {
			seen[st.Ino] = true
			if total += blockBytes + st.Blocks*512; info.Mode().Type() == os.ModeSymlink {
				total += blockBytes
			}
		}
		return nil
	}))
	return total
}

// The log lags by a random amount, so that reads meet every mix of overlay and Store. The twin
// has no quota, and skips what the volume refused: so a refusal must have changed nothing.
func TestBehavesLikeAPlainFolder(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			eachKind(t, MountOptions{}, func(t *testing.T, f *fixture) { followTwin(t, f, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func followTwin(t *testing.T, f *fixture, r *rand.Rand) {
	const mostPerStep = 320 << 10
	twin, refusals, buf := newTwin(t), 0, make([]byte, 2<<20)
	overwrite := func(way int) {
		data := randomBytes(512)
		for _, root := range []string{twin, f.dir} {
			file, err := open(filepath.Join(root, "marker"), unix.O_RDWR|unix.O_CREAT|syncedWrites[way].flags)
			require.NoError(t, err)
			require.NoError(t, errors.Join(syncedWrites[way].write(int(file.Fd()), data), file.Close()))
		}
	}
	overwrite(0)
	f.log.hold(true)
	for i := range 2000 {
		if i%50 == 0 {
			f.opts.QuotaBytes = costOf(t, twin) + []int64{1 << 30, 8 << 10, 40 << 10}[i/50%3]
			f.SetQuota(f.opts.QuotaBytes)
		}
		name, step := randomStep(r, buf)
		asTenant(func() {
			if strings.HasPrefix(name, renaming) {
				defer f.log.trickle()()
			}
			limit := math.MaxInt
			got, gotErr := step(f.dir, limit)
			if errors.Is(gotErr, unix.ENOSPC) {
				refusals++
				require.Greater(t, costOf(t, twin)+mostPerStep, f.opts.QuotaBytes, name)
				return
			} else if written, ok := got.(int); ok && gotErr == nil {
				limit = written
			}
			want, wantErr := step(twin, limit)
			require.Equal(t, wantErr, gotErr, name)
			require.True(t, want == got, name)
		})
		cost := costOf(t, twin)
		for deadline := time.Now().Add(patience); f.usedBytes() != cost && time.Now().Before(deadline); {
			time.Sleep(poll) // for the kernel to forget a deleted file
		}
		require.Equal(t, cost, f.usedBytes(), name)

		switch dice := r.IntN(200); {
		case dice < 40:
			f.fs.mu.Lock()
			f.fs.send()
			f.fs.mu.Unlock()
		case dice < 70:
			f.log.commit(1 + r.IntN(2))
		case dice < 72:
			require.NoError(t, f.store.Checkpoint())
		case dice < 76:
			f.log.hold(false)
			if dice == 72 {
				f.sleep()
			} else { // a kill, after a sync that commits all that came before it
				overwrite(r.IntN(len(syncedWrites)))
				f.remount()
			}
			f.log.hold(true)
			require.Equal(t, describe(t, twin), describe(t, f.dir))
		}
		if _, bytes := f.log.waiting(); bytes > maxOverlayBytes/2 {
			f.log.commit(10)
		}
	}
	require.Greater(t, refusals, 10)
	f.log.hold(false)
	f.sleep()
	want := describe(t, twin)
	require.Equal(t, want, describe(t, f.dir))
	for _, replica := range []*Store{replayWithCrashes(t, r, f.log.history()), copyBySnapshot(t, f.store)} {
		require.Equal(t, want, describeStore(t, replica))
		require.Equal(t, f.store.UsedBytes(), replica.UsedBytes())
	}

	for name := range want {
		require.NoError(t, os.RemoveAll(f.path(name)))
	}
	f.sleep()
	f.write("frees the orphans", nil)
	require.NoError(t, f.store.Checkpoint())
	require.EqualValues(t, blockBytes+entryCostBytes, f.store.UsedBytes())
	require.LessOrEqual(t, usedSlots(t, f.store), 5, "slots leaked")
}
