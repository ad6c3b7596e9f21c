package capture_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
	"tidewell/internal/pace"
)

var draftSeeds = flag.Int("draft-seeds", 3, "how many seeds to try saves on drafts with")

// restless changes its memory in every way that a draft could miss. "run" goes on until the next line, and a number makes that many changes.
// It keeps to one core and one thread, so that two saves of one freeze find the same.
const restless = `
import ctypes, mmap, os, random, select, signal, sys
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
dice, PAGE = random.Random(int(sys.argv[1])), 4096
libc, word = ctypes.CDLL(None), ctypes.c_long
libc.mremap.restype = word
def fresh(flags=mmap.MAP_PRIVATE):
    m = mmap.mmap(-1, dice.randrange(1, 700) * PAGE, flags | mmap.MAP_ANONYMOUS)
    m[:] = dice.randbytes(len(m))
    return m
def address(m): return ctypes.addressof(ctypes.c_char.from_buffer(m))
private, shared, forks, undo = [fresh() for _ in range(12)], fresh(mmap.MAP_SHARED), [], []
zeros = os.open('/dev/zero', os.O_RDONLY)
def change():
    m = dice.choice(private + [shared]); at = dice.randrange(len(m)); page = at - at % PAGE; kind = dice.randrange(100)
    if kind < 45: undo.append((m, at, m[at])); m[at] ^= 1 << dice.randrange(8)
    elif kind < 60 and undo:
        m, at, was = undo.pop(dice.randrange(len(undo)))
        if not m.closed and at < len(m): m[at] = was
    elif kind < 70: m[at] = m[at]
    elif kind < 76: m[page:page + PAGE] = m[:PAGE]
    elif kind < 82:
        with memoryview(m) as view: os.readv(zeros, [view[at:page + PAGE]])
    elif kind < 85: m[page:page + PAGE] = bytes(PAGE)
    elif m is shared: m[page:page + PAGE] = dice.randbytes(PAGE)
    elif kind < 91: m.madvise(mmap.MADV_DONTNEED, page, PAGE)
    elif kind < 93: private.remove(m); m.close(); private.append(fresh())
    elif kind < 96:
        other = dice.choice(private); size = min(len(m), len(other))
        if other is not m: # a move that fails may have been made in part
            moved = libc.mremap(word(address(m)), word(size), word(size), 3, word(address(other))) != -1
            for hole in [m] if moved else [m, other]: libc.mmap(word(address(hole)), word(size), 3, 0x32, -1, word(0))
    elif kind < 97 and len(forks) < 3:
        forks.append(os.fork())
        if forks[-1] == 0:
            m[at] ^= 1
            while True: signal.pause()
    elif kind < 98 and forks: pid = forks.pop(0); os.kill(pid, 9); os.waitpid(pid, 0)
print('ready', flush=True)
for line in iter(sys.stdin.readline, ''):
    if line == 'run\n':
        print('running', flush=True)
        while not select.select([0], [], [], 0.0005)[0]: change()
        continue
    for _ in range(int(line)): change()
    print('done', flush=True)
`

// pagesOf reads every page of an image.
func pagesOf(t *testing.T, dir string, ref image.Ref) map[[2]uint64]uint64 {
	img, err := image.Open(dir, ref, image.Options{})
	require.NoError(t, err)
	defer img.Close()
	hashes := map[[2]uint64]uint64{}
	for i, m := range img.Memories {
		for _, e := range m.Extents {
			for start := e.Page; start < e.End(); start += image.MaxReadPages {
				var ids []image.BlockID
				for part := e.Clip(start, start+image.MaxReadPages); len(ids) < int(part.Count); {
					ids = append(ids, part.ID+image.BlockID(len(ids)))
				}
				pages, err := img.Read(t.Context(), pace.Background, ids)
				require.NoError(t, err)
				for j := range ids {
					hashes[[2]uint64{uint64(i), start + uint64(j)}] = xxh3.Hash(pages.Page(j))
				}
				pages.Release()
			}
		}
	}
	return hashes
}

func requireSamePages(t *testing.T, want, got map[[2]uint64]uint64) {
	t.Helper()
	for at, hash := range want {
		require.Equal(t, hash, got[at], "page %#x of memory %d", at[1], at[0])
	}
	require.Len(t, got, len(want))
}

// copyImage returns how many bytes were sent.
func copyImage(t *testing.T, from, to string, ref image.Ref) int {
	near, far := net.Pipe()
	counted, sent := &countingConn{Conn: near}, make(chan error, 1)
	go func() { sent <- image.Send(t.Context(), counted, from, ref, image.Options{}); near.Close() }()
	require.NoError(t, image.Receive(t.Context(), far, image.PacksAll, to, ref, image.Options{}))
	require.NoError(t, <-sent)
	return counted.written
}

type countingConn struct {
	net.Conn
	written int
}

func (c *countingConn) Write(b []byte) (int, error) {
	c.written += len(b)
	return c.Conn.Write(b)
}

func draft(t *testing.T, p *capturetest.Part) (image.Ref, int64) {
	ref, bytes, err := capture.Draft(t.Context(), p.Init, p.Pager, capture.SaveOptions{Dir: p.Dir, Draft: p.Draft})
	require.NoError(t, err)
	return ref, bytes
}

func filesIn(t *testing.T, dir string) []string {
	names, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	return names
}

func bootRestless(t *testing.T, seed int) *capturetest.Part {
	p := capturetest.Boot(t, "/", "/usr/bin/python3", "-c", restless, strconv.Itoa(seed))
	require.Equal(t, "ready", p.Line())
	return p
}

func TestASaveOnADraftHasThePagesOfAFullSave(t *testing.T) {
	for seed := range *draftSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p, standby, dice := bootRestless(t, seed), t.TempDir(), rand.New(rand.NewPCG(uint64(seed), 0))
			for range 4 {
				p.Draft = &pager.Draft{}
				for range 1 + dice.IntN(3) {
					require.Equal(t, "done", p.Ask(strconv.Itoa(dice.IntN(300))))
					require.Equal(t, "running", p.Ask("run"))
					ref, _ := draft(t, p)
					require.Equal(t, "done", p.Ask(strconv.Itoa(dice.IntN(300))))
					copyImage(t, p.Dir, standby, ref)
					require.NoError(t, image.Prune(standby, image.Options{}, ref))
					if dice.IntN(5) == 0 { // the move is called off
						p.Draft.Drop()
					}
				}
				frozen, drafted := p.Freeze(), p.Draft
				p.Draft = nil
				require.NoError(t, p.Save(frozen))
				want := pagesOf(t, p.Dir, p.Ref)
				p.Draft = drafted
				require.NoError(t, p.Save(frozen))
				drafted.Close()
				p.Kill()
				require.NoError(t, image.Prune(p.Dir, image.Options{}, p.Ref))
				requireSamePages(t, want, pagesOf(t, p.Dir, p.Ref))
				copyImage(t, p.Dir, standby, p.Ref)
				require.NoError(t, image.Prune(standby, image.Options{}, p.Ref))
				requireSamePages(t, want, pagesOf(t, standby, p.Ref))

				p.Dir, standby = standby, p.Dir
				opts := p.RestoreOptions()
				opts.Eager = dice.IntN(2) == 0
				p.WakeWith(opts)
			}
		})
	}
}

func TestADraftLeavesLittleToWriteAndSend(t *testing.T) {
	t.Parallel()
	const heapBytes = 64 << 20
	p, standby := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", `
import os, sys
heap = bytearray(os.urandom(64 << 20))
for line in sys.stdin: heap[:int(line) << 20] = os.urandom(int(line) << 20); print('done')`), t.TempDir()
	for _, dirty := range []string{"0", "32"} { // after a boot, and after a wake
		require.Equal(t, "done", p.Ask(dirty))
		p.Draft = &pager.Draft{}
		ref, bytes := draft(t, p)
		require.GreaterOrEqual(t, bytes, int64(heapBytes/2))
		copyImage(t, p.Dir, standby, ref)
		require.Equal(t, "done", p.Ask("4"))
		ref, bytes = draft(t, p)
		require.InDelta(t, 8<<20, bytes, 4<<20, "the heap's pages, and perhaps the source of the copy")
		copyImage(t, p.Dir, standby, ref)

		require.NoError(t, p.Save(p.Freeze()))
		require.Less(t, copyImage(t, p.Dir, standby, p.Ref), heapBytes/16)
		p.Draft.Close()
		p.Kill()
		require.NoError(t, image.Prune(p.Dir, image.Options{}, p.Ref))
		p.Wake()
	}
}

func TestADraftCannotRunAndLeavesNothing(t *testing.T) {
	t.Parallel()
	p, standby := bootRestless(t, 1), t.TempDir()
	p.Cycle()
	copyImage(t, p.Dir, standby, p.Ref)
	atHome, atStandby := filesIn(t, p.Dir), filesIn(t, standby)
	p.Draft = &pager.Draft{}
	var ref image.Ref
	for range 2 {
		require.Equal(t, "done", p.Ask("500"))
		ref, _ = draft(t, p)
		copyImage(t, p.Dir, standby, ref)
	}
	opts := p.RestoreOptions()
	opts.Ref = ref
	_, err := p.Restore(stubtest.Start(t, stub.Options{}), opts)
	require.ErrorIs(t, err, image.ErrUnusable)

	require.NoError(t, image.DropStaleDrafts(p.Dir, image.Options{}, time.Now().Add(time.Hour)))
	require.NoError(t, image.DropStaleDrafts(standby, image.Options{}, time.Now().Add(-time.Hour)))
	require.True(t, image.Has(p.Dir, ref) && image.Has(standby, ref), "one is in use, and the other is fresh")
	p.Draft.Drop()
	require.Equal(t, atHome, filesIn(t, p.Dir))
	require.NoError(t, image.DropStaleDrafts(standby, image.Options{}, time.Now().Add(time.Hour)))
	require.Equal(t, atStandby, filesIn(t, standby))
	p.Cycle()
	require.Equal(t, "done", p.Ask("500"))
}

func TestANewForkIsDraftedLikeItsParent(t *testing.T) {
	t.Parallel()
	p := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", `
import os, signal, sys
if os.fork(): signal.pause()
heap = os.urandom(32 << 20)
for line in sys.stdin:
    if line == 'fork\n' and not os.fork(): signal.pause()
    print('done')`)
	require.Equal(t, "done", p.Ask("wait"))
	p.Draft = &pager.Draft{}
	defer p.Draft.Drop()
	draft(t, p)
	require.Equal(t, "done", p.Ask("fork"))
	_, bytes := draft(t, p)
	require.Less(t, bytes, int64(8<<20))
}

// sharer maps shared memory, and names its inode.
const sharer = `
import ctypes, mmap, os, sys
table = mmap.mmap(-1, 32 << 20); table.write(os.urandom(32 << 20))
for line in sys.stdin: print(next(m for m in open('/proc/self/maps') if m.startswith('%x-' % ctypes.addressof(ctypes.c_char.from_buffer(table)))).split()[4])`

// holdsShared reports whether this process keeps that memory alive.
func holdsShared(inode string) bool {
	paths, _ := filepath.Glob("/proc/self/fd/*")
	return slices.ContainsFunc(paths, func(path string) bool {
		var st unix.Stat_t
		name, _ := os.Readlink(path)
		return strings.HasSuffix(name, " (deleted)") && unix.Stat(path, &st) == nil && st.Size == 32<<20 && fmt.Sprint(st.Ino) == inode
	})
}

func TestAWakeKeepsNoHoldOnSharedMemoryThatItHasLoaded(t *testing.T) {
	t.Parallel()
	p := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", sharer)
	p.Ask("")
	for range 2 {
		p.Sleep()
		opts := p.RestoreOptions()
		opts.LoadShared = true
		p.WakeWith(opts)
		require.False(t, holdsShared(p.Ask("")))
	}
}

func TestADraftKeepsNoHoldOnSharedMemoryWhileItWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	p := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", sharer)
	inode, scheduler, progress := p.Ask(""), pace.New(pace.Options{}), &image.Progress{}
	release, err := scheduler.IO(t.Context(), pace.Background, "another", 1<<30)
	require.NoError(t, err)
	p.Draft = &pager.Draft{}
	drafted := make(chan error)
	go func() {
		_, _, err := capture.Draft(image.WithProgress(t.Context(), progress), p.Init, p.Pager, capture.SaveOptions{Dir: p.Dir, Draft: p.Draft, Image: image.Options{Pace: scheduler}})
		drafted <- err
	}()
	assert.Eventually(t, func() bool { return progress.Share() < 1 && !holdsShared(inode) }, 20*time.Second, time.Millisecond)
	release()
	require.NoError(t, <-drafted)
	require.Equal(t, 1.0, progress.Share())
	p.Draft.Drop()
}
