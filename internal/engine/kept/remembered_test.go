package kept

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/known"
)

func TestALargeFilesNumbersOutlastTheNodeButNotTheBoot(t *testing.T) {
	dir := t.TempDir()
	path, notes := filepath.Join(dir, "large"), filepath.Join(dir, "digests")
	t.Cleanup(func() { rememberSince("", "") })
	require.NoError(t, os.WriteFile(path, make([]byte, leastRememberedBytes), 0o644))
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	rememberSince(notes, "first")
	digest := DigestOf(path, &stat)
	require.Eventually(t, func() bool { return unix.Access(notes, unix.F_OK) == nil }, time.Minute, time.Millisecond)

	for bootID, want := range map[string]Digest{"first": digest, "second": {}} {
		digests.Remove(versionOf(&stat))
		rememberSince(notes, bootID)
		got, _ := KnownDigest(&stat)
		require.Equal(t, want, got, bootID)
	}
}

func TestALargeFileIsKnownByItsNameAfterABootUntilItChanges(t *testing.T) {
	dir := t.TempDir()
	path, notes := filepath.Join(dir, "large"), filepath.Join(dir, "digests")
	t.Cleanup(func() { rememberSince("", "") })
	knownAfter := func(bootID string) Digest {
		digests.Purge()
		findByName(rememberSince(notes, bootID))
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(path, &stat))
		got, _ := KnownDigest(&stat)
		return got
	}
	require.NoError(t, os.WriteFile(path, make([]byte, leastRememberedBytes), 0o644))
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	rememberSince(notes, "first")
	digest := DigestOf(path, &stat)
	require.Eventually(t, func() bool { return unix.Access(notes, unix.F_OK) == nil }, time.Minute, time.Millisecond)

	require.Equal(t, digest, knownAfter("second"))
	remember("", fileVersion{}, Digest{1})
	require.Equal(t, digest, knownAfter("third"), "the second boot has stored its own")

	require.NoError(t, os.WriteFile(path+".new", make([]byte, leastRememberedBytes), 0o644))
	require.NoError(t, unix.UtimesNano(path+".new", []unix.Timespec{stat.Atim, stat.Mtim}))
	require.NoError(t, os.Rename(path+".new", path))
	require.Zero(t, knownAfter("fourth"))
}

func TestAFileOfASystemImageIsNotTakenForItsForerunner(t *testing.T) {
	dir := t.TempDir()
	notes, mount := filepath.Join(dir, "digests"), filepath.Join(dir, "mount")
	path := filepath.Join(mount, "large")
	t.Cleanup(func() { rememberSince("", "") })
	require.NoError(t, os.Mkdir(mount, 0o755))
	// bootInto mounts an image whose file has the same number, size and times each time.
	bootInto := func(bootID, content string) (stat unix.Stat_t, unmount func()) {
		script := `mkdir -p files && printf %s "$0" >files/large && mke2fs -qF -d files image 1M &&
			debugfs -wR "sif large ctime 20200101" image && debugfs -wR "sif large ctime_extra 0" image && mount -o loop,ro image mount`
		build := exec.Command("sh", "-c", script, content)
		build.Dir = dir
		out, err := build.CombinedOutput()
		require.NoError(t, err, "%s", out)
		digests.Purge()
		findByName(rememberSince(notes, bootID))
		require.NoError(t, unix.Stat(path, &stat))
		return stat, func() { require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH)) }
	}
	knownAfter := func(bootID, content string) bool {
		stat, unmount := bootInto(bootID, content)
		defer unmount()
		_, isKnown := KnownDigest(&stat)
		remember(path, versionOf(&stat), DigestOf(path, &stat))
		return isKnown
	}
	require.False(t, knownAfter("first", "old"))
	require.False(t, knownAfter("second", "new"))
	isKnown := knownAfter("third", "new")
	known.Bug(t, "large-mapping-wakes-slowly", func(t known.T) { require.True(t, isKnown) })
}
