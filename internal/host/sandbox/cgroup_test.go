package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Sandboxes are tested with real programs in package host, under the cgroup version
// that the machine has. These tests cover both versions on paper.

func TestFindLayout(t *testing.T) {
	const unified = "30 1 0:1 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw,nsdelegate\n"
	layout, err := findLayout("0::/system.slice/tidewell.service\n", unified)
	require.NoError(t, err)
	require.True(t, layout.unified)
	require.Equal(t, "/sys/fs/cgroup/system.slice/tidewell.service", layout.dirs["memory"])

	// A second node finds itself moved aside by the first.
	layout, err = findLayout("0::/session.scope/members\n", unified)
	require.NoError(t, err)
	require.Equal(t, "/sys/fs/cgroup/session.scope", layout.dirs["memory"])

	layout, err = findLayout("3:cpu,cpuacct:/\n2:memory:/box/inner\n1:pids:/box\n0::/\n", unified+
		"31 1 0:2 / /cg/cpu rw - cgroup cgroup rw,cpu,cpuacct\n"+
		"32 1 0:3 /box /cg/memory rw - cgroup cgroup rw,memory\n"+
		"33 1 0:4 / /cg/pids rw - cgroup cgroup rw,pids\n")
	require.NoError(t, err)
	require.Equal(t, cgroupLayout{
		dirs:   map[string]string{"cpu": "/cg/cpu", "cpuacct": "/cg/cpu", "memory": "/cg/memory/inner", "pids": "/cg/pids/box"},
		viewed: map[string]string{"cpu": "/cg/cpu", "cpuacct": "/cg/cpu", "memory": "/cg/memory/inner"},
	}, layout)

	_, err = findLayout("0::/\n", "20 1 0:9 / /proc rw - proc proc rw\n")
	require.ErrorContains(t, err, "no cgroup file system")
}

func TestLimitFiles(t *testing.T) {
	for unified, want := range map[bool]map[string]string{
		true:  {"memory.max": "1024", "cpu.max": "150000 100000", "pids.max": "9"},
		false: {"memory.limit_in_bytes": "1024", "cpu.cfs_quota_us": "150000", "pids.max": "9"},
	} {
		dir := t.TempDir()
		for name := range want {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		}
		g := cgroup{tree: &cgroupTree{layout: cgroupLayout{unified: unified, dirs: map[string]string{"cpu": dir, "memory": dir, "pids": dir}}}}
		require.NoError(t, g.limit(Limits{MemoryBytes: 1024, CPUs: 1.5, Processes: 9}))
		for name, value := range want {
			got, err := os.ReadFile(filepath.Join(dir, name))
			require.NoError(t, err)
			require.Equal(t, value, string(got), name)
		}
	}
}

const beyondAnyPID = 1<<22 + 1

func TestTheTreesOfDeadNodesAreRemoved(t *testing.T) {
	dir := t.TempDir()
	dead, live := filepath.Join(dir, fmt.Sprint(treePrefix, beyondAnyPID, "-1")), filepath.Join(dir, treePrefix+"1-1")
	require.NoError(t, errors.Join(os.MkdirAll(dead+"/1", 0o755), os.MkdirAll(live+"/1", 0o755)))
	_, _ = cgroupLayout{dirs: map[string]string{"cpu": dir, "memory": dir}}.newTree() // it fails later, for lack of control files
	require.Eventually(t, func() bool { _, err := os.Stat(dead); return err != nil }, time.Minute, time.Millisecond)
	require.DirExists(t, live+"/1")
}

func TestNodesTakeTurnsToRemoveDeadTrees(t *testing.T) {
	dir := t.TempDir()
	dead := filepath.Join(dir, fmt.Sprint(treePrefix, beyondAnyPID, "-1"))
	require.NoError(t, os.Mkdir(dead, 0o755))
	other, err := os.Open(dir)
	require.NoError(t, err)
	require.NoError(t, unix.Flock(int(other.Fd()), unix.LOCK_EX))
	done := make(chan struct{})
	go func() {
		cgroupLayout{dirs: map[string]string{"memory": dir}}.removeStaleTrees()
		close(done)
	}()
	time.Sleep(100 * time.Millisecond)
	require.DirExists(t, dead, "it is another node's turn")
	require.NoError(t, other.Close())
	<-done
	require.NoDirExists(t, dead)
}

func TestANodeDoesNotTakeTheTreeOfAnEarlierOneWithItsPID(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "cgroup.controllers"), []byte("cpu memory pids\n"), 0o600))
	var earlier []string
	for count := range 1000 { // as they were once named
		earlier = append(earlier, filepath.Join(dir, fmt.Sprint(treePrefix, os.Getpid(), "-", count)))
		require.NoError(t, os.Mkdir(earlier[count], 0o755))
	}
	_, err := cgroupLayout{unified: true, dirs: map[string]string{"cpu": dir, "memory": dir}}.newTree()
	require.Error(t, err, "for lack of control files, so it removes the tree that it made")
	for _, tree := range earlier {
		require.DirExists(t, tree)
	}
}

func TestCgroupThatLacksAControllerIsRefused(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "cgroup.controllers"), []byte("cpu pids\n"), 0o600))
	_, err := cgroupLayout{unified: true, dirs: map[string]string{"cpu": dir, "memory": dir, "pids": dir}}.newTree()
	require.ErrorContains(t, err, "lacks the memory controller")
}

func TestWithoutTheCPUControllerOnlyItsLimitIsRefused(t *testing.T) {
	dir := t.TempDir()
	for name, content := range map[string]string{"cgroup.controllers": "memory pids\n", "memory.max": "", "pids.max": ""} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	layout := cgroupLayout{unified: true, dirs: map[string]string{"cpu": dir, "memory": dir, "pids": dir}}
	offered, err := layout.offered()
	require.NoError(t, err)
	require.Equal(t, []string{"memory", "pids"}, offered)
	g := cgroup{tree: &cgroupTree{layout: layout, noCPU: true}}
	require.NoError(t, g.limit(Limits{MemoryBytes: 1024, Processes: 9}))
	require.ErrorIs(t, g.limit(Limits{CPUs: 1}), errNoCPU)
}

func TestCellsCannotSwap(t *testing.T) {
	tree, err := openCgroups()
	require.NoError(t, err)
	defer func() { require.NoError(t, tree.close()) }()
	g, err := tree.take()
	require.NoError(t, err)
	g, err = g.takeChild()
	require.NoError(t, err)
	path := g.path("memory", "memory.swappiness")
	if tree.layout.unified {
		path = g.path("memory", "../../memory.swap.max")
	}
	setting, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "0\n", string(setting))
}

func TestVersion2KillsACellWhole(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/memory.oom.group", nil, 0o600))
	cell := Cell{cgroup: &cgroup{tree: &cgroupTree{layout: cgroupLayout{unified: true, dirs: map[string]string{"memory": dir}}}}}
	require.NoError(t, cell.endAtMemoryKill())
	setting, err := os.ReadFile(dir + "/memory.oom.group")
	require.NoError(t, err)
	require.Equal(t, "1", string(setting))
}
