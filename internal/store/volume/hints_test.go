package volume

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (f *fixture) heldFiles() int {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return len(f.fs.cachedFiles())
}

func TestHundredsOfOpenFilesAreFetchedAndNoOthers(t *testing.T) {
	eachKind(t, MountOptions{}, func(t *testing.T, f *fixture) {
		const files, used = 400, 200
		name := func(i int) string { return fmt.Sprint("base/", i) }
		require.NoError(t, unix.Mkdir(f.path("base"), 0o755))
		for i := range files {
			f.write(name(i), []byte(name(i)))
		}
		f.sleep()
		for range 2 {
			for i := range used {
				require.NoError(t, unix.Stat(f.path(name(i)), &unix.Stat_t{}))
			}
			f.write("changes", randomBytes(1))
			f.sleep()
		}
		require.Eventually(t, func() bool { return f.heldFiles() == used+1 }, patience, poll)
		require.NoError(t, unix.Unlink(f.path(name(0))))
		f.sleep()
		require.Eventually(t, func() bool { return f.heldFiles() == used }, patience, poll)
		require.ErrorIs(t, unix.Stat(f.path(name(0)), &unix.Stat_t{}), os.ErrNotExist)

		folder, err := open(f.path("base"), unix.O_RDONLY)
		require.NoError(t, err)
		defer folder.Close()
		names, err := folder.Readdirnames(0)
		require.NoError(t, err)
		require.Len(t, names, files-1)
		require.Equal(t, used, f.heldFiles(), "a program's listing hands over no inode")
		for i := 1; i < files; i++ {
			f.requireContent(name(i), []byte(name(i)))
		}
	})
}

func TestExpectedFilesStandInUntilHintsAreEarned(t *testing.T) {
	_, fetches := newLearner(map[string]hint{"seen once": {}}, []string{"usual"})
	require.Equal(t, []fetch{{Path: "usual", Content: true}}, fetches)
	_, fetches = newLearner(map[string]hint{"earned": {WakesLeft: 1}}, []string{"usual"})
	require.Equal(t, []fetch{{Path: "earned"}}, fetches)
}
