package kept

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestALargeFilesDigestOutlastsTheNodeButNotTheBoot(t *testing.T) {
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
		known, _ := KnownDigest(&stat)
		require.Equal(t, want, known, bootID)
	}
}
