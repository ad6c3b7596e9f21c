package proc

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEveryFileCountsAsOpenedAfterTheQueueOverflows(t *testing.T) {
	path := t.TempDir() + "/proc"
	require.NoError(t, os.Mkdir(path, 0o755))
	require.NoError(t, unix.Mount("tmpfs", path, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	opens, all := WatchOpens(path), []string{"7", "7/task/9", "8"}
	defer opens.Close()
	run := func(script string) error { return exec.Command("sh", "-ec", "cd "+path+"; "+script).Run() }

	require.NoError(t, run("mkdir -p 7/task/9 8; : >7/task/9/stat >7/status"))
	require.NoError(t, os.WriteFile(path+"/8/stat", nil, 0o644))
	require.Equal(t, []string{"7/task/9"}, opens.Among(all), "the watcher's own opens do not count")

	watcher.reading.Lock()
	err := run("for name in $(seq 0 $(cat /proc/sys/fs/fanotify/max_queued_events)); do : >file$name; done")
	watcher.reading.Unlock()
	require.NoError(t, err)
	require.Equal(t, all, opens.Among(all))
}

func TestAStatFileIsReportedOnlyOnce(t *testing.T) {
	path := t.TempDir() + "/proc"
	require.NoError(t, os.Mkdir(path, 0o755))
	require.NoError(t, unix.Mount("tmpfs", path, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	opens, all := WatchOpens(path), []string{"7", "8"}
	defer opens.Close()
	run := func(script string) error { return exec.Command("sh", "-ec", "cd "+path+"; "+script).Run() }
	require.NoError(t, run("mkdir 7 8; : >7/stat"))
	require.Equal(t, []string{"7"}, opens.Among(all))

	watcher.reading.Lock()
	err := run(": <7/stat; : >8/stat")
	queuedBytes, _ := unix.IoctlGetInt(watcher.group, unix.TIOCINQ)
	watcher.reading.Unlock()
	require.NoError(t, err)
	require.Equal(t, unix.FAN_EVENT_METADATA_LEN, queuedBytes)
	require.Equal(t, all, opens.Among(all))
}
