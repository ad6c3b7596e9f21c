package host

import (
	"archive/tar"
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreReplacesTheFilesOfAReadOnlyData(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.mustRun("touch /data/old && chmod 555 /data")
	var files bytes.Buffer
	archive := tar.NewWriter(&files)
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: "./", Typeflag: tar.TypeDir, Mode: 0o550}))
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: "new", Mode: 0o400}))
	require.NoError(t, archive.Close())
	restore := func(dump string) error {
		return s.LoadBackup(s.context(), backupOf(strings.NewReader(files.String()+dump), files.Len(), io.Discard))
	}
	const look = "echo $(stat -c %a /data; ls -A /data)"

	require.ErrorContains(t, restore("nonsense;\n"+emptyDump), "load the database")
	require.Equal(t, "555 old", s.mustRun(look))
	require.NoError(t, restore(emptyDump))
	require.Equal(t, "750 new", s.mustRun(look), "the owner always gets all rights")
}
