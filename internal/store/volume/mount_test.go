package volume

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/moby/sys/reexec"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const patience, poll = 30 * time.Second, time.Millisecond

// stalledSync starts an fsync that waits for the held log.
func (f *fixture) stalledSync(name string) <-chan error {
	f.log.hold(true)
	done := make(chan error, 1)
	go func() { done <- writeSynced(f.path(name), []byte("new")) }()
	require.Eventually(f.t, func() bool { batches, _ := f.log.waiting(); return batches > 0 }, patience, poll)
	return done
}

func TestFsyncWaitsForTheLog(t *testing.T) {
	f := newFixture(t)
	done := f.stalledSync("file")
	reader := f.create("file") // kept open: on Linux 6.12 a close would wait for the fsync
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
	require.Empty(t, done)
	require.NoFileExists(t, blocksPath(f.store.dir, 0))
	f.log.hold(false)
	require.NoError(t, <-done)
	require.NoError(t, reader.Close())
	f.remount()
	f.requireContent("file", []byte("new"))
}

func TestUncommittedWritesDieWithTheMount(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"fenced":  func(f *fixture) { f.log.fence() },
		"aborted": func(f *fixture) { f.Abort() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write("file", []byte("old"))
			done := f.stalledSync("file")
			end(f)
			require.Error(t, <-done)
			require.Error(t, f.Flush(t.Context()))
			mountStore(t, f.store).requireContent("file", []byte("old"))
		})
	}
}

func TestWritersWaitForRoomInTheOverlay(t *testing.T) {
	f := newFixture(t)
	f.log.hold(true)
	content := randomBytes(2 * maxOverlayBytes)
	done := make(chan error, 1)
	go func() { done <- writeSynced(f.path("big"), content) }()
	require.Eventually(t, func() bool { _, bytes := f.log.waiting(); return bytes >= maxOverlayBytes }, patience, poll)
	require.Never(t, func() bool { _, bytes := f.log.waiting(); return bytes > maxOverlayBytes+3*fullBatchBytes },
		200*time.Millisecond, poll)
	f.log.hold(false)
	require.NoError(t, <-done)
	f.remount()
	f.requireContent("big", content)
}

func TestAllMountsShareOneBoundOnTheirOverlays(t *testing.T) {
	const writers, allOverlaysBytes = 6, 2 * maxOverlayBytes
	content, done := randomBytes(maxOverlayBytes), make(chan error, writers)
	var all []*fixture
	for range writers {
		f := newFixture(t)
		f.log.hold(true)
		all = append(all, f)
		go func() { done <- writeSynced(f.path("big"), content) }()
	}
	waiting := func() (sum int) {
		for _, f := range all {
			_, bytes := f.log.waiting()
			sum += bytes
		}
		return sum
	}
	require.Eventually(t, func() bool { return bulkWriters.Load() >= writers }, patience, poll)
	require.Never(t, func() bool { return waiting() > allOverlaysBytes+writers*fullBatchBytes }, 500*time.Millisecond, poll)
	newFixture(t).write("beside", content) // those stalled logs hold no other up
	for _, f := range all {
		f.log.hold(false)
	}
	for range writers {
		require.NoError(t, <-done)
	}
}

func TestFlushCommitsDirtyPagesAndMappings(t *testing.T) {
	eachKind(t, MountOptions{}, flushDirtyPages)
}

func flushDirtyPages(t *testing.T, f *fixture) {
	content := randomBytes(3<<20 + 5)
	_, err := f.create("written").Write(content)
	require.NoError(t, err)
	mapped := f.create("mapped")
	require.NoError(t, mapped.Truncate(int64(len(content))))
	memory, err := unix.Mmap(int(mapped.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	// The kernel does the copy: a goroutine that faulted on its own mount could block the collector.
	_, err = unix.Pread(int(f.create("written").Fd()), memory, 0)
	require.NoError(t, err)
	var before, after unix.Stat_t
	require.NoError(t, unix.Stat(f.path("written"), &before))

	require.NoError(t, f.Flush(t.Context()))
	batches := len(f.log.history())
	require.NoError(t, f.Flush(t.Context()))
	f.remount()
	f.requireContent("written", content)
	f.requireContent("mapped", content)
	require.NoError(t, unix.Stat(f.path("written"), &after))
	require.Equal(t, []any{before.Ino, before.Mtim, uint32(testUID)}, []any{after.Ino, after.Mtim, after.Uid})
	require.NoError(t, f.Flush(t.Context()))
	require.Len(t, f.log.history(), batches, "reading and flushing a clean volume appended to the log")
}

func TestUnlinkedFileLivesWhileOpen(t *testing.T) {
	f := newFixture(t)
	content := randomBytes(1 << 20)
	unlinked := f.create("gone")
	require.NoError(t, unix.Unlink(f.path("gone")))
	unnamed, err := open(f.dir, unix.O_TMPFILE|unix.O_RDWR)
	require.NoError(t, err)
	defer unnamed.Close()
	var fresh unix.Stat_t
	require.NoError(t, unix.Fstat(int(unnamed.Fd()), &fresh))
	require.Zero(t, fresh.Nlink)
	for _, file := range []*os.File{unlinked, unnamed} {
		_, err := file.Write(content)
		require.NoError(t, err)
		require.NoError(t, f.Flush(t.Context()))
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		got := make([]byte, len(content))
		_, err = file.ReadAt(got, 0)
		require.NoError(t, err)
		require.Equal(t, content, got)
	}
	usedMiB := func() int64 { f.write("marker", []byte{1}); return f.store.UsedBytes() >> 20 }
	require.EqualValues(t, 2, usedMiB())
	require.NoError(t, unlinked.Close())
	require.Eventually(t, func() bool { return usedMiB() == 1 }, patience, poll)
	f.sleep()
	require.EqualValues(t, 0, usedMiB())
}

func TestRefusesWhatItCannotKeep(t *testing.T) {
	f := newFixture(t)
	f.write("file", nil)
	require.ErrorIs(t, unix.Chown(f.path("file"), 1, 1), unix.EPERM)
	require.NoError(t, unix.Chown(f.path("file"), testUID, testUID))
	require.ErrorIs(t, unix.Mkdir(f.path(strings.Repeat("n", 256)), 0o700), unix.ENAMETOOLONG)
	require.ErrorIs(t, unix.Truncate(f.path("file"), maxFileBytes+1), unix.EFBIG)
	require.ErrorIs(t, unix.Mknod(f.path("device"), unix.S_IFCHR, 0x103), unix.EPERM)
	require.NoError(t, unix.Mkfifo(f.path("fifo"), 0o600))
}

func TestLargeFolderAndSparseFile(t *testing.T) {
	f := newFixture(t)
	const count = 3000
	for i := range count {
		require.NoError(t, unix.Mknod(f.path(fmt.Sprintf("%050d", i)), unix.S_IFREG|0o600, 0))
	}
	_, err := f.create("sparse").WriteAt([]byte("far"), 1<<40)
	require.NoError(t, err)
	f.sleep()
	names, err := os.ReadDir(f.dir)
	require.NoError(t, err)
	require.Len(t, names, count+1)
	got := make([]byte, 4)
	_, err = mountStore(t, copyBySnapshot(t, f.store)).create("sparse").ReadAt(got, 1<<40-1)
	require.NoError(t, err)
	require.Equal(t, "\x00far", string(got))
}

// stuckNode waits for ever in an fsync on its own mount, which is the worst place to be killed in.
func stuckNode() {
	store, _ := Open(os.Args[1], Options{})
	log := &testLog{store: store}
	m, err := Mount(store, log, MountOptions{Dir: os.Args[2]})
	if err != nil || writeSynced(filepath.Join(m.dir, "file"), []byte("old")) != nil {
		os.Exit(1)
	}
	log.hold(true)
	go func() { _ = writeSynced(filepath.Join(m.dir, "file"), []byte("new")) }()
	for batches := 0; batches == 0; batches, _ = log.waiting() {
		time.Sleep(poll)
	}
	fmt.Println("stuck")
	time.Sleep(time.Hour)
}

func init() { reexec.Register("stuck-node", stuckNode) }

func TestKilledNodeLeavesNoProcessAndNoMount(t *testing.T) {
	dir := t.TempDir()
	t.Cleanup(func() { _ = unmount(dir) })
	node := reexec.Command("stuck-node", t.TempDir(), dir)
	node.SysProcAttr, node.Stderr = nil, os.Stderr
	out, err := node.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	var stuck string
	_, err = fmt.Fscan(out, &stuck)
	require.NoError(t, err)
	require.Equal(t, "stuck", stuck)

	require.NoError(t, node.Process.Kill())
	exited := make(chan error, 1)
	go func() { exited <- node.Wait() }()
	require.Eventually(t, func() bool {
		mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(dir))
		return err == nil && len(mounts) == 0 && len(exited) == 1
	}, patience, poll)
}

func TestMountReplacesAStaleOne(t *testing.T) {
	f := newFixture(t)
	f.write("file", []byte("kept"))
	f.create("file")
	require.ErrorIs(t, unix.Unmount(f.dir, unix.MNT_FORCE), unix.EBUSY) // cuts the connection, as a node's death does
	f.mount(f.dir)
	f.requireContent("file", []byte("kept"))
	f.Abort()
	require.NoDirExists(t, f.dir)
}

func TestFdatasyncOfAJournalCommitsEveryWrite(t *testing.T) {
	f := newFixture(t)
	var want []byte
	for range 3 {
		file := f.create("journal")
		for i := range 20 {
			record := randomBytes([]int{100, 9000, 600 << 10}[i%7%3])
			_, err := file.WriteAt(record, int64(len(want)))
			require.NoError(t, err)
			want = append(want, record...)
			require.NoError(t, unix.Fdatasync(int(file.Fd())))
			stored, _, err := f.store.attr(2)
			require.NoError(t, err)
			require.EqualValues(t, len(want), stored.size)
		}
		f.remount()
		f.requireContent("journal", want)
	}
}

func TestFirstWriteAfterAWakeIsSentBeforeItsSync(t *testing.T) {
	f := newFixture(t)
	f.write("journal", randomBytes(8<<10))
	f.remount()
	f.log.hold(true)
	f.fs.mu.Lock()
	f.fs.timer = time.NewTimer(time.Hour) // in place of the one that sends what nobody syncs
	f.fs.mu.Unlock()
	file := f.create("journal")
	_, err := file.WriteAt(randomBytes(4<<10), 0)
	require.NoError(t, err)
	require.NoError(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
	require.Eventually(t, func() bool { batches, _ := f.log.waiting(); return batches > 0 }, patience, poll)
}

func TestWhatTwoWakesReadIsFetchedBeforeTheThirdAsks(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, unix.Mkdir(f.path("dir"), 0o755))
	f.write("dir/usual", []byte("usual"))
	f.write("dir/once", []byte("once"))
	f.sleep()
	f.requireContent("dir/once", []byte("once"))
	for range 2 {
		f.requireContent("dir/usual", []byte("usual"))
		f.write("changes", randomBytes(1))
		f.sleep()
	}
	require.NotContains(t, f.fs.hints, "dir/once")
	file := f.create("dir/usual")
	require.Eventually(t, func() bool { return cachedPages(file) == 1 }, patience, poll)
}

func cachedPages(file *os.File) int {
	var cached unix.Cachestat_t
	_ = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &cached, 0)
	return int(cached.Cache)
}

func TestWhatAProgramKeepsIsFetchedOnlyWhenItHasYetToReadIt(t *testing.T) {
	kinds := map[string]Buffering{"table": Buffered, "large": Buffered, "catalog": BufferedSoon, "login": Unbuffered}
	buffering := func(name string) Buffering { return kinds[name] }
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, Buffering: buffering})
	for name := range kinds {
		f.write(name, []byte(name))
	}
	f.write("large", randomBytes(2*maxHintBytes))
	for range 2 {
		f.sleep()
		for name := range kinds {
			_, err := readFile(f.path(name))
			require.NoError(t, err)
		}
		f.write("changes", randomBytes(1))
	}
	f.sleep()
	_, fetches := newLearner(f.fs.hints, buffering)
	require.Subset(t, fetches, []fetch{{"catalog", 0}, {"large", 0}, {"login", maxHintBytes}, {"table", 0}})

	table, large, catalog := f.create("table"), f.create("large"), f.create("catalog")
	f.ReadBuffered()
	require.Eventually(t, func() bool { return cachedPages(table) == 1 && cachedPages(large) >= headBytes/blockBytes }, patience, poll)
	require.Zero(t, cachedPages(catalog))
}

// stuckCache lacks each block until it is fetched, which takes until the test lets it.
type stuckCache struct {
	fetched sync.Map
	waits   chan chan struct{}
}

func (c *stuckCache) Lacks(slot uint64) bool {
	_, has := c.fetched.Load(slot)
	return !has
}

func (c *stuckCache) Fetch(slot uint64) {
	goOn := make(chan struct{})
	c.waits <- goOn
	<-goOn
	c.fetched.Store(slot, nil)
}

func TestTheWayToAColdFileHoldsUpNoOtherRequest(t *testing.T) {
	f := newFixture(t)
	content := randomBytes(3 * blockBytes)
	f.write("warm", nil)
	require.NoError(t, unix.Mkdir(f.path("dir"), 0o755))
	for i := range inodesPerBlock {
		f.write(fmt.Sprint("dir/", i), nil)
	}
	f.write("dir/cold", content)
	f.sleep()
	warm := f.create("warm")
	commit := func() {
		_, err := warm.Write([]byte{1})
		require.NoError(t, errors.Join(err, warm.Sync()))
	}
	commit()
	cache := &stuckCache{waits: make(chan chan struct{})}
	require.NoError(t, f.store.view(func(st *state) error { st.file.Cache = cache; return nil }))

	read := make(chan []byte)
	go func() { got, _ := readFile(f.path("dir/cold")); read <- got }()
	for waits := 0; ; waits++ {
		select {
		case goOn := <-cache.waits:
			commit()
			close(goOn)
		case got := <-read:
			require.Equal(t, content, got)
			require.Equal(t, 3, waits, "for the listing, the inode and the file's pointers")
			return
		}
	}
}

func TestPathsAreLookedUpAheadOnAReplicaWithoutHints(t *testing.T) {
	f := newFixture(t)
	var paths []string
	for i := range 3 * parallelFetches {
		paths = append(paths, fmt.Sprint("file", i))
		f.write(paths[i], nil)
	}
	require.NoError(t, f.Flush(t.Context()))
	f.Abort()
	f.store.setHints(nil)
	f.mount(f.dir)
	f.LookUpAhead(append(paths, "../outside"))
	require.Eventually(t, func() bool {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		return slices.Equal(slices.Sorted(maps.Keys(f.fs.learner.after)), slices.Sorted(slices.Values(paths)))
	}, patience, poll)
}

func TestHintsLapseUnlessTheyAreAskedForAgain(t *testing.T) {
	hints := map[string]hint{"used": {WakesLeft: 1}, "unused": {WakesLeft: 1}}
	for range 2 {
		l, _ := newLearner(hints, (&fileSystem{}).buffering)
		l.lookedUp(rootInode, "used", 2)
		hints = l.after
	}
	_, fetches := newLearner(hints, (&fileSystem{}).buffering)
	require.Equal(t, []fetch{{Path: "used"}}, fetches)
}
