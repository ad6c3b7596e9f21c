//go:build long

package faults

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/ledger"
	"tidewell/test/harness"
)

func TestAppsThatFitADiskAreAllRestoredOntoIt(t *testing.T) {
	t.Parallel()
	c := archiveAndLose(t, "1000m", "50M", strings.Fields("a b c d e f g h")...)
	require.Equal(t, 8, strings.Count(c.Tidewell("restore-cluster"), "is back"))
}

func labelsOf(t *testing.T, c *harness.Cluster, name string) (labels []string) {
	history, err := c.API(c.Live()).History(c.Context(), name)
	require.NoError(t, err)
	for _, p := range history.Points {
		if p.Label != "" {
			labels = append(labels, p.Label)
		}
	}
	return labels
}

const fileServer = "web: exec /usr/bin/python3 -m http.server $PORT"

func TestMarksOutlastADiskThatTheyMakeShort(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	changeDisk(t, c, c.Nodes[0], "-t", "tmpfs", "-o", "size=1500m", "tmpfs")
	folder := harness.Folder(t, map[string]string{"Procfile": fileServer})
	c.Deploy("shop", folder)
	var confirmed []string
	for n := range 8 {
		c.Tidewell("run", "shop", "--", "sh", "-c", "dd if=/dev/urandom of=/data/file bs=1M count=150 conv=notrunc,fsync && sleep 5")
		label := fmt.Sprint("mark-", n)
		if output, err := c.Command("mark", "shop", label).CombinedOutput(); err == nil {
			confirmed = append(confirmed, label)
		} else {
			require.Contains(t, string(output), "short of disk")
		}
		require.Equal(t, confirmed, labelsOf(t, c, "shop"))
	}
	require.InDelta(t, 6, len(confirmed), 1, "several fit, and then the disk is short")
}

func TestMarkedReleasesKeepToTheHistorysRoom(t *testing.T) {
	t.Parallel()
	const roomMiB, fileMiB, deploys = 128, 32, 18
	c := harness.Start(t, harness.Options{Nodes: 1})
	content := make([]byte, fileMiB<<20)
	folder := harness.Folder(t, map[string]string{"Procfile": fileServer})
	for n := range deploys {
		rand.Read(content)
		require.NoError(t, os.WriteFile(filepath.Join(folder, "file"), content, 0o644))
		c.Deploy("shop", folder, "--disk", fmt.Sprint(roomMiB, "M"))
		c.Tidewell("mark", "shop", fmt.Sprint("mark-", n))
	}
	c.Sleep("shop")
	labels := labelsOf(t, c, "shop")
	for n := deploys - ledger.KeptReleases; n < deploys; n++ {
		require.Contains(t, labels, fmt.Sprint("mark-", n))
	}
	require.LessOrEqual(t, (len(labels)-ledger.KeptReleases)*fileMiB, roomMiB)
}
