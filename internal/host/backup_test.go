package host

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/backup"
)

// shutGate refuses output once the program that wrote it has ended.
type shutGate struct {
	s   *testStack
	err error
}

func (g shutGate) Write([]byte) (int, error) {
	eventually(g.s.t, "the program has ended", func() bool { return len(g.s.pids("pg_dump")) == 0 })
	return 0, g.err
}

func TestOutputThatIsNotDeliveredFailsTheCall(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	gate := shutGate{s, errors.New("no quorum")}
	_, err := s.DumpDatabase(s.context(), gate, io.Discard)
	require.ErrorIs(t, err, gate.err)
	_, err = s.Run(s.context(), RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell("echo a dump"), Stdout: gate})
	require.ErrorIs(t, err, gate.err)
}

func TestABootForACommandRemovesAnInterruptedRestoresCluster(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	left := filepath.Join(s.volume[app.DB], "restoring")
	require.NoError(t, os.Mkdir(left, 0o755))
	s.mustRun("true")
	require.NoDirExists(t, left)
}

func TestBackupAndRestoreBesideAFullPool(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	// As in an older cluster, the server's own limit is the one that the app meets.
	require.NoError(t, s.Ensure(s.context(), app.DB))
	require.NoError(t, os.WriteFile(s.volume[app.DB]+"/pg/postgresql.auto.conf", []byte("max_connections = 99\n"), 0o600))
	s.restart()
	fillPool := func(size int) {
		for range size {
			s.database()
		}
	}
	fillPool(96)
	var dump, notes bytes.Buffer
	_, err := s.DumpDatabase(s.context(), &dump, &notes)
	require.NoError(t, err)
	fillPool(97)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)))
	require.Equal(t, 1, strings.Count(notes.String(), "restarts once"), notes.String())
	require.NotContains(t, notes.String(), "lets nobody in")
}

func TestARestoreReplacesADatabaseThatLetsNobodyIn(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	var dump bytes.Buffer
	_, err := s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	for lockOut, keepsSettings := range map[string]bool{
		"ALTER DATABASE app CONNECTION LIMIT 0":                true,
		"ALTER DATABASE app CONNECTION LIMIT 1":                true, // which this session takes
		"ALTER ROLE app SET local_preload_libraries = missing": false,
	} {
		_, err := s.database().Exec(s.context(), "ALTER ROLE app SET timezone = 'Asia/Tokyo';"+lockOut)
		require.NoError(t, err)
		var notes bytes.Buffer
		require.NoError(t, s.LoadBackup(s.context(), backupOf(bytes.NewReader(dump.Bytes()), 0, &notes)), lockOut)
		require.Equal(t, keepsSettings, !strings.Contains(notes.String(), "lets nobody in"), lockOut)
		var kept bool
		require.NoError(t, s.database().QueryRow(s.context(), "SELECT current_setting('timezone') = 'Asia/Tokyo'").Scan(&kept), lockOut)
		require.Equal(t, keepsSettings, kept, lockOut)
	}
}

func TestARestoreReplacesADatabaseThatDoesNotStart(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), "CREATE TABLE t AS SELECT 1")
	require.NoError(t, err)
	var dump, notes bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(s.volume[app.DB], "pg", "PG_VERSION"), 0))
	require.Error(t, s.db.Restart(s.context(), "it is damaged"))

	require.ErrorContains(t, s.LoadBackup(s.context(), backupOf(strings.NewReader("SELECT 1;"), 0, io.Discard)), "nothing was changed")
	require.ErrorContains(t, s.Ensure(s.context(), app.DB), "before it listened", "the old one is still there")
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)))
	require.Contains(t, notes.String(), "does not start")
	_, err = s.database().Exec(s.context(), "TABLE t")
	require.NoError(t, err)
}

func backupOf(input io.Reader, dataBytes int, notes io.Writer) backup.Source {
	return backup.Source{Input: input, DataBytes: int64(dataBytes), Notes: notes, Flush: func(context.Context) error { return nil }, CheckSize: func() error { return nil }}
}

func TestAnArchiveThatEndsInZerosTooSoonIsRefused(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	var whole bytes.Buffer
	archive := tar.NewWriter(&whole)
	const size = 16 << 10
	for _, name := range []string{"a", "b"} {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o644}))
		_, err := archive.Write(make([]byte, size))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	cut := whole.String()[:512+size]
	for _, files := range []string{cut, cut + string(make([]byte, whole.Len()-len(cut)))} {
		err := s.LoadBackup(s.context(), backupOf(strings.NewReader(files+emptyDump), len(files), io.Discard))
		require.ErrorContains(t, err, "not a whole tar archive")
	}
}

func TestARestoreBringsBackTheModeOfDataItself(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for _, mode := range []int64{0o2770, 0o700} {
		var files bytes.Buffer
		archive := tar.NewWriter(&files)
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: "./", Typeflag: tar.TypeDir, Mode: mode}))
		require.NoError(t, archive.Close())
		require.NoError(t, s.LoadBackup(s.context(), backupOf(strings.NewReader(files.String()+emptyDump), files.Len(), io.Discard)))
		require.Equal(t, fmt.Sprint(mode), s.eval(`require("fs").statSync("/data").mode & 0o7777`))
	}
}

func TestAnArchiveWithNoEntryForDataLeavesItsMode(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`require("fs").chmodSync("/data", 0o2770)`)
	var files bytes.Buffer
	archive := tar.NewWriter(&files)
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: "sub/", Typeflag: tar.TypeDir, Mode: 0o700}))
	require.NoError(t, archive.Close())
	require.NoError(t, s.LoadBackup(s.context(), backupOf(strings.NewReader(files.String()+emptyDump), files.Len(), io.Discard)))
	require.Equal(t, fmt.Sprint(0o2770), s.eval(`require("fs").statSync("/data").mode & 0o7777`))
}

const emptyDump = "-- PostgreSQL database dump complete\n"

func TestAFailedCommitLeavesNoCluster(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	backup, cluster := backupOf(strings.NewReader(emptyDump), 0, io.Discard), filepath.Join(s.volume[app.DB], "restoring")
	backup.CheckSize = func() error { return os.WriteFile(filepath.Join(s.volume[app.DB], "restored"), nil, 0o644) } // in the rename's way
	require.ErrorContains(t, s.LoadBackup(s.context(), backup), "interrupted")
	require.NoDirExists(t, cluster)
}

func TestARestoreLeavesNoCachedValueOfTheOldDatabase(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("SET", "price", "old").Err())
	s.sleep()
	require.Error(t, s.LoadBackup(s.context(), backupOf(strings.NewReader("SELECT 1;"), 0, io.Discard)))
	require.EqualValues(t, 1, s.redis("DBSIZE").Val())
	s.sleep()
	require.NoError(t, s.LoadBackup(s.context(), backupOf(strings.NewReader(emptyDump), 0, io.Discard)))
	require.EqualValues(t, 0, s.redis("DBSIZE").Val())
}
