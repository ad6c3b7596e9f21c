package urgent

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASpinnerReadsWhatIsThereOrLeavesTheReadToItsCaller(t *testing.T) {
	const page = 4096
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 4*page)
	_, _ = rand.Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	require.NoError(t, err)
	into, err := unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(into)) }()
	s := new(Spinner)
	ctx := s.In(t.Context())

	for _, offset := range []int{2 * page, 0, page} {
		require.True(t, ReadAt(ctx, file, into, offset, nil))
		require.Equal(t, content[offset:][:2*page], into)
	}
	require.False(t, ReadAt(ctx, file, into, 3*page, nil), "the file ends sooner")
	require.False(t, ReadAt(ctx, file, into, 1, nil), "the kernel refuses that")
	require.False(t, ReadAt(t.Context(), file, into, 0, nil), "nobody has leave to spin")
	require.True(t, ReadAt(ctx, file, into, 0, nil))

	s.slowLead = 2 * slowDisk
	require.True(t, ReadAt(ctx, file, into, page, nil), "it sleeps for a slow disk, and so learns if that has changed")
	require.Equal(t, content[page:][:2*page], into)
	require.NoError(t, file.Close())
	require.False(t, ReadAt(ctx, file, into, 0, nil))
}

func TestSpinnersLeaveMostCoresToOthers(t *testing.T) {
	require.Nil(t, (*Thread)(nil).Spin(), "an ordinary thread may lose its processor meanwhile")
	for range 2 {
		var all []*Spinner
		for s := new(Thread).Spin(); s != nil; s = new(Thread).Spin() {
			all = append(all, s)
			require.Less(t, 2*len(all), runtime.NumCPU())
		}
		require.Equal(t, runtime.NumCPU() > 2, len(all) > 0)
		for _, s := range all {
			s.End()
		}
	}
}

func TestASpinnerGivesUpOnASlowDiskButNotForStalls(t *testing.T) {
	var s Spinner
	spinsAfter := func(reads ...time.Duration) bool {
		for range 100 {
			for _, took := range reads {
				s.noteRead(took)
			}
		}
		return s.slowLead < slowDisk
	}
	require.True(t, spinsAfter(longestRead/3, 20*time.Millisecond))
	require.False(t, spinsAfter(2*longestRead))
	require.True(t, spinsAfter(longestRead/3))
}

// Behind large reads a disk may report several at once, long after it has written the first.
func TestBytesThatComeLateEndAReadThatIsReportedLater(t *testing.T) {
	var s Spinner
	require.True(t, s.queue.open())
	watched, into := s.queue.prepareLanding(pageBytes), make([]byte, pageBytes)
	clear(watched) // the disk has written zeros
	endsAfter := func(took time.Duration) bool {
		s.slowLead = 0
		return s.endsEarly(time.Now().Add(-took), watched, into, func() bool { return true })
	}
	require.False(t, endsAfter(10*time.Millisecond), "by then it sleeps")
	require.Eventually(t, func() bool { return endsAfter(2 * longestRead) }, time.Minute, time.Millisecond) // it may lose its processor
}
