package volume

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/moby/sys/reexec"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testUID = 1<<30 + 7

var errFenced = errors.New("fenced")

func TestMain(m *testing.M) {
	if reexec.Init() {
		return
	}
	os.Exit(m.Run())
}

// testLog applies batches to a Store in order, keeps them, and can be held up or fenced.
type testLog struct {
	store  *Store
	forget bool // do not keep the batches

	mu        sync.Mutex
	held      bool
	bytes     int // appended in all
	err       error
	queue     []proposal
	committed [][]byte // the batch with index i is at i-1
}

type proposal struct {
	batch []byte
	done  chan error
}

func (l *testLog) Append(batch []byte) <-chan error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes += len(batch)
	p := proposal{batch, make(chan error, 1)}
	if l.queue = append(l.queue, p); !l.held {
		l.commitLocked(len(l.queue))
	}
	return p.done
}

func (l *testLog) commitLocked(count int) {
	for ; count > 0 && len(l.queue) > 0; count-- {
		p := l.queue[0]
		l.queue = l.queue[1:]
		if l.err == nil {
			l.err = l.store.Apply(l.store.Index()+1, p.batch)
			if !l.forget {
				l.committed = append(l.committed, p.batch)
			}
		}
		p.done <- l.err
	}
}

func (l *testLog) commit(count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commitLocked(count)
}

func (l *testLog) hold(held bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held = held; !held {
		l.commitLocked(len(l.queue))
	}
}

func (l *testLog) fence() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.err = errFenced
	l.commitLocked(len(l.queue))
}

func (l *testLog) waiting() (batches, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.queue {
		bytes += len(p.batch)
	}
	return len(l.queue), bytes
}

func (l *testLog) history() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.committed
}

// fixture is a mounted Store.
type fixture struct {
	*Mounted
	t     testing.TB
	opts  MountOptions
	store *Store
	log   *testLog
}

func openStore(t testing.TB, dir string, opts Options) *Store {
	store, err := Open(dir, opts)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func mountTmpfs(t *testing.T, dir string) string {
	require.NoError(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "huge=never,mode=777"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

// keepInMemory puts the test's later temporary folders in memory. It is for one that syncs often and loses no power.
func keepInMemory(t *testing.T) { mountTmpfs(t, filepath.Dir(t.TempDir())) }

func newFixture(t testing.TB) *fixture { return mountStore(t, openStore(t, t.TempDir(), Options{})) }

func mountStore(t testing.TB, store *Store) *fixture {
	return mountWith(t, store, MountOptions{UID: testUID})
}

// asDatabase makes a database's volume in which no file is special.
func asDatabase(string, uint64, uint64, func(string) []byte) int64 { return 0 }

func mountWith(t testing.TB, store *Store, opts MountOptions) *fixture {
	f := &fixture{t: t, opts: opts, store: store, log: &testLog{store: store}}
	f.mount(t.TempDir())
	require.NoError(t, os.Chmod(filepath.Dir(f.dir), 0o755))
	t.Cleanup(func() { f.Abort() })
	return f
}

func (f *fixture) mount(dir string) {
	var err error
	f.opts.Dir = dir
	f.Mounted, err = Mount(f.store, f.log, f.opts)
	require.NoError(f.t, err)
}

// remount begins a new epoch, with nothing in the kernel's caches.
func (f *fixture) remount() {
	f.Abort()
	f.mount(f.dir)
}

// sleep does what a stack's sleep and wake do.
func (f *fixture) sleep() {
	require.NoError(f.t, f.Flush(f.t.Context()))
	f.Abort()
	require.NoError(f.t, f.store.Checkpoint())
	require.NoError(f.t, f.store.Close())
	f.store = openStore(f.t, f.store.dir, f.store.opts)
	f.log.store = f.store
	f.mount(f.dir)
}

// eachKind runs a test on an app's volume and on a database's.
func eachKind(t *testing.T, opts MountOptions, test func(*testing.T, *fixture)) {
	for name, overdraft := range map[string]Overdraft{"app": nil, "database": asDatabase} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := opts
			opts.UID, opts.Overdraft = testUID, overdraft
			f := mountWith(t, openStore(t, t.TempDir(), Options{}), opts)
			test(t, f)
		})
	}
}

// asTenant runs fn without root's powers over files, which include writing to the cache of a full volume.
func asTenant(fn func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Setfsuid(testUID)
	defer func() { _ = unix.Setfsuid(0) }()
	fn()
}

func (f *fixture) usedBytes() int64 {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.fs.usedBytes
}

func (f *fixture) path(name string) string { return filepath.Join(f.dir, name) }

// open avoids os.Open, whose use of epoll can deadlock a process on its own mount.
func open(path string, flags int) (*os.File, error) {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}

func (f *fixture) create(name string) *os.File {
	file, err := open(f.path(name), unix.O_RDWR|unix.O_CREAT)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = file.Close() })
	return file
}

func writeSynced(path string, content []byte) error {
	file, err := open(path, unix.O_WRONLY|unix.O_CREAT)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func readFile(path string) ([]byte, error) {
	file, err := open(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (f *fixture) write(name string, content []byte) {
	require.NoError(f.t, writeSynced(f.path(name), content))
}

func (f *fixture) requireContent(name string, want []byte) {
	f.t.Helper()
	got, err := readFile(f.path(name))
	require.NoError(f.t, err)
	require.Equal(f.t, len(want), len(got))
	require.Equal(f.t, sha256.Sum256(want), sha256.Sum256(got))
}

func randomBytes(count int) []byte {
	b := make([]byte, count)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, rand.Uint64()))).Read(b)
	return b
}

// describe returns all that a program can learn about the files below root, but times.
func describe(t testing.TB, root string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		var st unix.Stat_t
		if err := unix.Lstat(path, &st); err != nil {
			return err
		}
		var content []byte
		if d.Type().IsRegular() {
			content, err = readFile(path)
		} else if d.Type() == fs.ModeSymlink {
			var target string
			target, err = os.Readlink(path)
			content = []byte(target)
		}
		files[path[len(root):]] = fmt.Sprintf("%v %o links=%d size=%d %.6x", d.Type(), st.Mode&^writeThroughMode, st.Nlink, len(content), sha256.Sum256(content))
		return err
	}))
	return files
}

func describeStore(t testing.TB, store *Store) map[string]string {
	f := mountStore(t, store)
	defer f.Abort()
	return describe(t, f.dir)
}

func diskBytes(t testing.TB, store *Store) int64 {
	var st unix.Stat_t
	require.NoError(t, unix.Stat(blocksPath(store.dir, store.state.Generation), &st))
	return st.Blocks * 512
}
