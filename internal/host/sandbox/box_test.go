package sandbox

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/stub"
)

// These need only a shell, so that they can be run under another kernel or cgroup version.

const testUID = 1 << 30

func testFactory(t *testing.T) *Factory {
	f, err := New(Options{Logger: slog.Default()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	return f
}

// start runs a script, and returns what waits for its output.
func start(t *testing.T, cell *Cell, script string) func() string {
	r, w, err := os.Pipe()
	require.NoError(t, err)
	defer w.Close()
	require.NoError(t, cell.Init.Spawn(stub.Command{Argv: []string{"/bin/sh", "-c", script}, Env: []string{"PATH=/bin"}, Dir: "/", UID: testUID, Stdout: w, Stderr: w}))
	return func() string {
		defer r.Close()
		out, _ := io.ReadAll(r)
		return strings.TrimSpace(string(out))
	}
}

func TestCellsShareTheirBoxsCPULimit(t *testing.T) {
	f := testFactory(t)
	for range 2 { // the second box has the first one's cgroups
		box, err := f.newBox(1)
		require.NoError(t, err)
		require.Less(t, box.CPU(), 50*time.Millisecond)
		require.NoError(t, box.LimitCPU(0.2))
		began := time.Now()
		var cells []*Cell
		for range 3 { // one was made ahead of time, and two under the limit
			cell, err := box.Claim(Tenant{UID: testUID, User: "app", ShowLimits: true, Limits: Limits{CPUs: 0.2, MemoryBytes: 64 << 20}})
			require.NoError(t, err)
			cells = append(cells, cell)
			seen := start(t, cell, `cd /sys/fs/cgroup; cat cpu.max memory.max cpu/cpu.cfs_quota_us memory/memory.limit_in_bytes 2>/dev/null; exec >&- 2>&-; while :; do :; done`)()
			require.Regexp(t, `^20000( 100000)?\n67108864$`, seen)
		}
		require.Eventually(t, func() bool { return box.CPU() > 400*time.Millisecond }, time.Minute, 50*time.Millisecond)
		require.Less(t, box.CPU(), time.Since(began)/5+100*time.Millisecond)
		for _, cell := range cells {
			cell.Close()
		}
		box.Close()
	}
}

func TestAWritableFolderIsTheCellsOwn(t *testing.T) {
	box, err := testFactory(t).newBox(0)
	require.NoError(t, err)
	defer box.Close()
	dir := t.TempDir()
	require.NoError(t, os.Chmod(dir, 0o755))
	require.NoError(t, os.Mkdir(filepath.Join(dir, "cache"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "cache/page"), []byte("built\n"), 0o644))
	require.NoError(t, os.Symlink("/etc", filepath.Join(dir, "link")))
	claim := func() *Cell {
		cell, err := box.Claim(Tenant{UID: testUID, User: "app"})
		require.NoError(t, err)
		require.NoError(t, cell.Attach(dir, AppDir, false))
		return cell
	}
	for range 2 {
		cell := claim()
		require.NoError(t, box.MakeWritable(cell, testUID, dir, AppDir, []string{"cache"}))
		require.Equal(t, "built\nchanged", start(t, cell, `echo changed >>/app/cache/page; cat /app/cache/page`)())
		cell.Close()
	}
	cell := claim()
	defer cell.Close()
	require.ErrorContains(t, box.MakeWritable(cell, testUID, dir, AppDir, []string{"link"}), "make /app/link writable")
}
