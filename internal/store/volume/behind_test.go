package volume

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
)

// dirtWatcher notes the most that a store has had in the page cache alone, whenever it reads on.
type dirtWatcher struct {
	io.Reader
	dir       string
	mostBytes uint64
}

func (w *dirtWatcher) Read(p []byte) (int, error) {
	paths, _ := filepath.Glob(filepath.Join(w.dir, "blocks.*"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			var pages unix.Cachestat_t
			_ = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0)
			w.mostBytes = max(w.mostBytes, pages.Dirty*4096)
			_ = file.Close()
		}
	}
	return w.Reader.Read(p)
}

func TestACopyReachesTheDiskAsItComes(t *testing.T) {
	from := newFixture(t)
	from.write("large", randomBytes(32<<20))
	snap, err := from.store.Snapshot()
	require.NoError(t, err)
	defer snap.Close()
	var whole bytes.Buffer
	_, err = snap.WriteTo(&whole)
	require.NoError(t, err)

	for stream, take := range map[*bytes.Buffer]func(*Store, io.Reader) error{&whole: (*Store).Restore, diffOf(t, from.store, 0): (*Store).Patch} {
		to := openStore(t, t.TempDir(), Options{Pace: pace.New(pace.Options{Dir: t.TempDir()})})
		watcher := &dirtWatcher{Reader: stream, dir: to.dir}
		require.NoError(t, take(to, watcher))
		require.Less(t, watcher.mostBytes, uint64(12<<20))
		require.NoError(t, to.Checkpoint())
		require.Equal(t, contents(t, from.store), contents(t, to))
	}
}
