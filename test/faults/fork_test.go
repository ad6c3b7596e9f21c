package faults

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// A node that dies just as it learns of a fork closes the only copy of the child's userfaultfd. The
// stub kills the child within moments. Here it is stopped, so the child has time to tell of its zeros.
func TestNothingLeavesAForkThatOutlivesItsNode(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true, Env: harness.Paged})
	home, dir := c.Nodes[0], harness.Folder(t, map[string]string{"Procfile": "web: exec ./teller\n"})
	out, err := exec.Command("gcc", "-O1", "-Wall", "-Werror", "-Wl,-z,now", "-o", filepath.Join(dir, "teller"), "testdata/fork.c").CombinedOutput()
	require.NoError(t, err, "%s", out)
	c.Deploy("teller", dir)
	a := newTenant(t, c, "teller")
	a.sleep()
	reply := c.GetPatiently(home, a.name, "/self")
	require.Equal(t, []string{"image", "saw-one\n"}, []string{reply.Wake(), reply.Body})
	c.Eventually("the log has the word", func() bool { return strings.Contains(c.Tidewell("logs", a.name), "saw-one") })

	stubs := slices.DeleteFunc(descendants(home.PID), func(p process) bool { return p.name() != "tidewell-init" })
	forked := c.Arm(home, "pager.forked", "wait")
	answer := inBackground(func() harness.Reply {
		reply, _ := harness.Send(c.Context(), home, http.MethodGet, a.name, "/fork", "")
		return reply
	})
	forked.Await()
	var tellers []process
	c.Eventually("the child exists", func() bool {
		tellers = slices.DeleteFunc(a.processes(home), func(p process) bool { return p.name() != "teller" })
		return len(tellers) == 2
	})
	child := tellers[1]
	requireNoWayOutButTheNode(t, child)
	signalAll(stubs, syscall.SIGSTOP)
	defer signalAll(stubs, syscall.SIGCONT)
	c.Eventually("the stubs stop", func() bool {
		return !slices.ContainsFunc(stubs, func(p process) bool { return !strings.Contains(p.file("status"), "\nState:\tT") })
	})
	home.Kill()
	c.Eventually("the child has told of its zeros", func() bool { return child.name() == "saw-nil" })
	signalAll(stubs, syscall.SIGCONT)
	a.awaitEnd(tellers...)

	require.Empty(t, answer().Body)
	c.Restart(home)
	require.Equal(t, "saw-one\nsaw-one\n", c.GetPatiently(home, a.name, "/told").Body)
	require.NotContains(t, c.Tidewell("logs", a.name), "saw-nil")
}

// requireNoWayOutButTheNode checks that a process has no network device, and can write only to memory and to the node's volume.
func requireNoWayOutButTheNode(t *testing.T, p process) {
	devices := strings.Split(p.file("net/dev"), "\n")[2:]
	require.Len(t, devices, 1)
	require.Equal(t, "lo:", strings.Fields(devices[0])[0])
	for mount := range strings.Lines(p.file("mounts")) {
		fields := strings.Fields(mount)
		if kind, _, _ := strings.Cut(fields[2], "."); strings.HasPrefix(fields[3], "rw") {
			require.Contains(t, []string{"tmpfs", "proc", "fuse", "fuseblk"}, kind, mount)
		}
	}
}
