package pace

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPiecesCoverWhatIsDirtyAndNoneIsLarge(t *testing.T) {
	const page = 4096
	for seed := range uint64(200) {
		dice, dirty := rand.New(rand.NewPCG(seed, 0)), map[int64]bool{}
		var runs []run
		for range dice.IntN(300) {
			first, pages := dice.Int64N(5000), 1+dice.Int64N(1<<dice.IntN(10))
			runs = append(runs, run{first * page, (first + pages) * page})
			for i := range pages {
				dirty[first+i] = true
			}
		}
		var end int64
		for _, p := range piecesOf(runs) {
			require.GreaterOrEqual(t, p.start, end)
			pages := len(dirty)
			for end = p.start; end < p.end; end += page {
				delete(dirty, end/page)
			}
			require.LessOrEqual(t, (pages-len(dirty))*page, p.bytes)
			require.LessOrEqual(t, p.bytes, pieceBytes)
		}
		require.Empty(t, dirty, "seed %d", seed)
	}
}

// fillLane keeps every chore from its turn.
func fillLane(t *testing.T, s *Scheduler) (release func()) {
	s.disk.chores.fedAt = time.Now().Add(time.Hour)
	release, err := s.IO(t.Context(), WorkingSet, "waking", 1<<30)
	require.NoError(t, err)
	return release
}

func awaitQueued(t *testing.T, s *Scheduler) {
	require.Eventually(t, s.disk.bulk.queued.Load, time.Minute, time.Millisecond)
}

func newFile(t *testing.T, dir string) (*os.File, []byte) {
	content := bytes.Repeat([]byte("tidewell"), 3*freeStepBytes/8)
	file, err := os.CreateTemp(dir, "")
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	_, err = file.Write(content)
	require.NoError(t, err)
	return file, content
}

func TestALargeSyncWaitsForItsTurn(t *testing.T) {
	s := newTwoSlots()
	file, content := newFile(t, t.TempDir())
	release, dirty, synced := fillLane(t, s), s.Dirty(Flush, file), make(chan error)
	dirty.Add(0, len(content))
	go func() { synced <- dirty.Sync() }()
	awaitQueued(t, s)
	release()
	require.NoError(t, <-synced)
	require.Zero(t, dirty.bytes)
}

func TestAFailedWriteBackFailsEveryLaterSync(t *testing.T) {
	failing, other, err := os.Pipe()
	require.NoError(t, err)
	defer failing.Close()
	defer other.Close()
	dirty := newTwoSlots().Dirty(Flush, failing)
	dirty.Add(0, 8*pieceBytes)
	dirty.KeepUp()
	require.ErrorIs(t, dirty.Sync(), unix.ESPIPE)

	dirty.file, _ = newFile(t, t.TempDir()) // as once the kernel has reported it
	require.ErrorIs(t, dirty.Sync(), unix.ESPIPE)
}

func awaitEmptyTrash(t *testing.T, s *Scheduler) {
	require.Eventually(t, func() bool { return s.trash.heldBytes() == 0 }, time.Minute, time.Millisecond)
}

func TestALargeFileGoesAtOnceAndItsRoomInTurns(t *testing.T) {
	s, dir := newTwoSlots(), t.TempDir()
	file, content := newFile(t, dir)
	witness, err := unix.Open(file.Name(), unix.O_PATH, 0) // which counts as no opener
	require.NoError(t, err)
	defer unix.Close(witness)
	require.NoError(t, file.Close())

	release := fillLane(t, s)
	require.NoError(t, s.RemoveAll(dir))
	require.NoDirExists(t, dir)
	awaitQueued(t, s)
	release()
	awaitEmptyTrash(t, s)
	var st unix.Stat_t
	require.NoError(t, unix.Fstat(witness, &st))
	require.Less(t, st.Size, int64(len(content)/2))
}

func TestRemovingAFileTakesNothingFromItsOtherUsers(t *testing.T) {
	for name, use := range map[string]func(*os.File, int) (read func() []byte){
		"another name": func(file *os.File, _ int) func() []byte {
			other := filepath.Join(t.TempDir(), "other")
			require.NoError(t, os.Link(file.Name(), other))
			return func() []byte { got, _ := os.ReadFile(other); return got }
		},
		"a reader": func(file *os.File, size int) func() []byte {
			reader, err := os.Open(file.Name())
			require.NoError(t, err)
			return func() []byte {
				defer reader.Close()
				got := make([]byte, size)
				n, _ := reader.ReadAt(got, 0)
				return got[:n]
			}
		},
		"a mapping": func(file *os.File, size int) func() []byte {
			mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
			require.NoError(t, err)
			return func() []byte {
				defer func() { _ = unix.Munmap(mapped) }()
				return bytes.Clone(mapped)
			}
		},
	} {
		s, dir := newTwoSlots(), t.TempDir()
		file, content := newFile(t, dir)
		read := use(file, len(content))
		require.NoError(t, file.Close())
		require.NoError(t, s.RemoveAll(dir))
		awaitEmptyTrash(t, s)
		require.True(t, bytes.Equal(content, read()), name)
	}
}
