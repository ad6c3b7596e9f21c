package pace

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyChoresThatGetAlongKeepTheDiskBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{Pressure: func() float64 { return 0 }})
		write := func(each time.Duration) {
			for range 40 {
				done, err := s.IO(t.Context(), Background, "other", 1<<20)
				require.NoError(t, err)
				time.Sleep(each)
				done()
			}
		}
		write(time.Second)
		require.False(t, s.IsBusyWithBulk(), "the disk crawls")
		write(10 * time.Millisecond)
		require.True(t, s.IsBusyWithBulk())
		time.Sleep(busyMemory)
		require.False(t, s.IsBusyWithBulk())
	})
}

func TestEmptyingRestsBetweenStepsAndSparesOtherNames(t *testing.T) {
	dir, elsewhere, rests := t.TempDir(), t.TempDir(), 0
	s := New(Options{Probe: func() error { rests++; return nil }})
	content := make([]byte, 3*freeStepBytes)
	for _, path := range []string{dir + "/large", elsewhere + "/linked", elsewhere + "/target"} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	for i := range 8 {
		require.NoError(t, os.WriteFile(fmt.Sprint(dir, "/small", i), content[:freeStepBytes/4], 0o600))
	}
	require.NoError(t, errors.Join(os.Link(elsewhere+"/linked", dir+"/hard"), os.Symlink(elsewhere+"/target", dir+"/soft")))
	s.Empty(dir)
	require.Equal(t, 5, rests)
	require.True(t, s.IsBusyWithBulk())
	require.NoFileExists(t, dir+"/large")
	for _, name := range []string{"/linked", "/target"} {
		kept, err := os.ReadFile(elsewhere + name)
		require.NoError(t, err)
		require.Len(t, kept, len(content))
	}
}

func TestABuildExcusesOnlyADiskThatGetsMuchDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, count := New(Options{}), int64(1<<40)
		s.disk.ownWork.deviceBytes = func() (int64, bool) { return count, true }
		isBusyAt := func(bytesPerSecond int64) (is bool) {
			for range 20 {
				time.Sleep(250 * time.Millisecond)
				count += bytesPerSecond / 4
				is = s.IsBusyWithBulk()
			}
			return is
		}
		require.False(t, isBusyAt(100<<20), "it is another program's work")
		done := s.Unpaced()
		require.False(t, isBusyAt(0))
		require.False(t, isBusyAt(1<<20))
		require.True(t, isBusyAt(100<<20))
		done()
		require.True(t, isBusyAt(100<<20), "the kernel writes back what the build has left")
		require.False(t, isBusyAt(0))
	})
}

func TestABurstExcusesTheDiskForAsLongAsStoringItMayTake(t *testing.T) {
	for megabytes, excused := range map[int]time.Duration{32: busyMemory, 640: 6 * time.Second, 5000: 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Options{})
			for range megabytes / 16 {
				s.disk.ownWork.noteChore(16<<20, time.Now())
			}
			time.Sleep(excused - time.Millisecond)
			require.True(t, s.IsBusyWithBulk(), "%d MB", megabytes)
			time.Sleep(time.Second + time.Millisecond)
			require.False(t, s.IsBusyWithBulk(), "%d MB", megabytes)
		})
	}
}
