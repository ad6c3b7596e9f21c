// Package harness runs real clusters for tests: the built binary, a process for each
// node, free ports, and nothing left behind.
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
//	func TestWake(t *testing.T) {
//		c := harness.Start(t, harness.Options{})
//		c.Deploy("hello", harness.NodeApp(t, nil))
//		c.Tidewell("sleep", "hello")
//		reply := c.Get(c.Nodes[1], "hello", "/")
//	}
//
// Methods fail the test themselves, so call them on its goroutine, unless they
// return an error.
package harness

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
)

// Patience bounds every wait for something that must happen. It is no deadline of the product's.
const Patience = 2 * time.Minute

// Options describes a test's cluster.
type Options struct {
	Nodes     int    // default 3
	Faults    bool   // build with the faults tag, so that Arm works
	Binary    string // default: this tree's
	NodeFlags []string
	Env       []string // KEY=VALUE, for the nodes
}

// Paged is the Env under which nodes with Faults page small parts too, and load none whole.
var Paged = []string{"TIDEWELL_PAGED=1"}

// Cluster is a running cluster, bound to one test.
type Cluster struct {
	*dev.Cluster
	Dir    string
	Binary string
	// Token is what clients call with: the cluster's own, unless As gives another.
	Token string

	t testing.TB
}

// Start starts a cluster that is killed and removed when the test ends. If the test
// has failed, each node's log is kept and its end shown; TIDEWELL_KEEP=1 keeps the whole folder.
func Start(t testing.TB, opts Options) *Cluster {
	t.Helper()
	if opts.Nodes == 0 {
		opts.Nodes = 3
	}
	if opts.Binary == "" {
		opts.Binary = Binary(t, opts.Faults)
	}
	c := &Cluster{Binary: opts.Binary, Dir: TempDir(t), t: t}
	require.NoError(t, os.Mkdir(c.failpoints(), 0o755))
	var err error
	c.Cluster, err = dev.Start(c.Context(), dev.Options{
		Binary: c.Binary, Dir: c.Dir, Nodes: opts.Nodes, NodeFlags: opts.NodeFlags,
		Env: append([]string{"TIDEWELL_FAILPOINTS=" + c.failpoints(), "TIDEWELL_BOOT_REST=1s"}, opts.Env...),
	})
	require.NoError(t, err)
	c.Token = c.Cluster.Token
	t.Cleanup(func() {
		c.Kill()
		for _, n := range c.Nodes {
			log, _ := os.ReadFile(n.LogPath())
			for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "http: panic serving"} {
				if at := bytes.Index(log, []byte(sign)); at >= 0 {
					t.Errorf("%s has a bug:\n%s", n.Name, log[at:min(len(log), at+6000)])
				}
			}
			if t.Failed() {
				t.Logf("--- end of %s\n%s", n.LogPath(), n.LogTail())
			}
		}
	})
	return c
}

// TempDir returns a folder on a real disk, which /tmp may not be, that is removed when the test ends.
func TempDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp(scratchRoot(), "tidewell-test-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(dir, 0o755))
	t.Cleanup(func() {
		if t.Failed() && os.Getenv("TIDEWELL_KEEP") != "" {
			t.Logf("kept %s", dir)
			return
		} else if t.Failed() {
			keepLogs(t, dir)
		}
		if err := os.RemoveAll(dir); err != nil {
			t.Errorf("clean up: %v", err)
		}
	})
	return dir
}

// keepLogs moves the nodes' logs and the checker's record to a folder beside dir.
func keepLogs(t testing.TB, dir string) {
	kept := dir + "-logs"
	for _, pattern := range []string{"*.log", "*/*.log", "*/*.jsonl.gz"} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // the patterns are sound
		for _, name := range names {
			to := filepath.Join(kept, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(to), 0o755), os.Rename(filepath.Join(dir, name), to)); err != nil {
				t.Logf("keep a log: %v", err)
			}
		}
	}
	if _, err := os.Stat(kept); err == nil {
		t.Logf("the logs are in %s", kept)
	}
}

// With returns the same cluster for use in a subtest.
func (c *Cluster) With(t testing.TB) *Cluster {
	bound := *c
	bound.t = t
	return &bound
}

// As returns the same cluster as the holder of a token sees it.
func (c *Cluster) As(token string) *Cluster {
	seen := *c
	seen.Token = token
	return &seen
}

// Context returns a context that ends with the test, or after Patience.
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	c.t.Cleanup(cancel)
	return ctx
}

// API returns a client of the node.
func (c *Cluster) API(n *dev.Node) *client.Client {
	api := client.New(n.API, c.Token)
	c.t.Cleanup(api.Close)
	return api
}

// Live returns the first node that is running and not paused.
func (c *Cluster) Live() *dev.Node {
	c.t.Helper()
	at := slices.IndexFunc(c.Nodes, func(n *dev.Node) bool { return n.Running() && !IsPaused(n) })
	require.GreaterOrEqual(c.t, at, 0, "no node is running")
	return c.Nodes[at]
}

// IsPaused reports whether a SIGSTOP has taken effect.
func IsPaused(n *dev.Node) bool {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(n.PID) + "/status")
	return bytes.Contains(status, []byte("\nState:\tT"))
}

// Node returns the node with the given name.
func (c *Cluster) Node(name string) *dev.Node {
	c.t.Helper()
	at := slices.IndexFunc(c.Nodes, func(n *dev.Node) bool { return n.Name == name })
	require.GreaterOrEqual(c.t, at, 0, "no node is called %q", name)
	return c.Nodes[at]
}

// Others returns every node but n.
func (c *Cluster) Others(n *dev.Node) []*dev.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(other *dev.Node) bool { return other == n })
}

// Restart kills the nodes that still run, starts them all, and waits until they answer.
func (c *Cluster) Restart(nodes ...*dev.Node) {
	c.t.Helper()
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		require.NoError(c.t, n.Start())
	}
	require.NoError(c.t, c.Await(c.Context(), nodes...))
}

// Status describes an app, as the first live node sees it.
func (c *Cluster) Status(name string) client.Status {
	c.t.Helper()
	status, err := c.API(c.Live()).Status(c.Context(), name)
	require.NoError(c.t, err)
	return status
}

// Owner returns the node that runs the app, or that last did.
func (c *Cluster) Owner(name string) *dev.Node {
	c.t.Helper()
	return c.Node(c.Status(name).Owner)
}

// Sleep puts an app to sleep.
func (c *Cluster) Sleep(name string) {
	c.t.Helper()
	require.NoError(c.t, c.API(c.Live()).Sleep(c.Context(), name))
}

// Eventually waits until the condition holds.
func (c *Cluster) Eventually(what string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(Patience); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "gave up waiting until %s", what)
	}
}

// Processes returns the ids of a stack's processes on this machine, on whichever node.
func Processes(id app.ID) (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), "\nUid:\t"+strconv.Itoa(id.UID())+"\t") {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}
