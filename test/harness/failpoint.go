package harness

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
)

func (c *Cluster) failpoints() string { return filepath.Join(c.Dir, "failpoints") }

// Trap is a failpoint that is armed for one hit.
type Trap struct {
	c    *Cluster
	path string
}

// Arm makes the node "kill" or "stop" itself, or "wait", at a step; see package
// failpoint. The cluster needs Options.Faults.
func (c *Cluster) Arm(n *dev.Node, step, action string) *Trap {
	c.t.Helper()
	trap := &Trap{c: c, path: filepath.Join(c.failpoints(), fmt.Sprint(n.PID, ".", step))}
	trap.Release()
	require.NoError(c.t, renameio.WriteFile(trap.path, []byte(action), 0o644))
	return trap
}

// Fired reports whether the node has reached the step.
func (t *Trap) Fired() bool {
	_, err := os.Stat(t.path + ".hit")
	return err == nil
}

// Await waits until the node reaches the step.
func (t *Trap) Await() {
	t.c.t.Helper()
	t.c.Eventually("the node reaches "+filepath.Base(t.path), t.Fired)
}

// Release disarms the trap, and lets a step that waits in it go on.
func (t *Trap) Release() {
	_, _, _ = os.Remove(t.path), os.Remove(t.path+".hit"), os.Remove(t.path+".count")
}
