package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWhatEndsATransactionCommitsEveryEarlierWrite(t *testing.T) {
	for name, end := range map[string]func(*fixture) error{
		"fsync of another file":     func(f *fixture) error { return f.create("synced").Sync() },
		"fdatasync of another file": func(f *fixture) error { return unix.Fdatasync(int(f.create("synced").Fd())) },
		"unlink of a synced file":   func(f *fixture) error { return unix.Unlink(f.path("synced")) },
		"rename of a synced file":   func(f *fixture) error { return unix.Rename(f.path("synced"), f.path("published")) },
		"rename of a stored file":   func(f *fixture) error { return unix.Rename(f.path("job"), f.path("job.done")) },
		"rename after a syncfs": func(f *fixture) error {
			f.create("draft")
			f.NoteSync()
			return unix.Rename(f.path("draft"), f.path("published"))
		},
		"exchange with a synced file": func(f *fixture) error {
			f.create("draft")
			return unix.Renameat2(unix.AT_FDCWD, f.path("draft"), unix.AT_FDCWD, f.path("synced"), unix.RENAME_EXCHANGE)
		},
		"unlink of a journal":   func(f *fixture) error { return unix.Unlink(f.path("app.db-journal")) },
		"emptying of a journal": func(f *fixture) error { return unix.Truncate(f.path("app.db-journal"), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write("app.db-journal", []byte("undo"))
			f.write("job", nil)
			f.sleep()
			f.write("synced", []byte("synced"))
			_, err := f.create("unsynced").WriteString("earlier")
			require.NoError(t, err)
			require.NoError(t, end(f))
			f.fs.fail(errFenced)
			mountStore(t, f.store).requireContent("unsynced", []byte("earlier"))
		})
	}
}

func TestRemovingFilesThatNobodySyncedDoesNotWaitForTheLog(t *testing.T) {
	f := newFixture(t)
	f.write("stored", nil)
	f.sleep()
	f.log.hold(true)
	f.create("new")
	require.NoError(t, unix.Rename(f.path("new"), f.path("moved")))
	require.NoError(t, unix.Unlink(f.path("stored")))
}
