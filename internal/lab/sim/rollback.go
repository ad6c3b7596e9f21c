package sim

import (
	"path/filepath"

	"tidewell/internal/store/group/disk"
)

// Snapshot copies the node's simulated disk, and its marks too, so that it cannot tell.
// Calling restore kills the node, and puts that copy back.
// Until then, a node that reports a forked history fails the run.
func (n *Node) Snapshot() (restore func()) {
	restoreDisk, marks := n.SnapshotDisk(), n.marks.Snapshot()
	return func() {
		restoreDisk()
		n.cluster.Notef("disk of node %d goes back", n.ID)
		n.cluster.rolledBack.Store(true)
		n.marks = marks
	}
}

// SnapshotDisk is Snapshot of the disk alone. No history may fork.
func (n *Node) SnapshotDisk() (restore func()) {
	copied := n.disk.Snapshot()
	return func() {
		Kill(n)
		n.disk = copied.Snapshot()
		n.disk.LosePower(n.dice.Rand)
	}
}

// AllowForks lets nodes report a forked history from now on.
func (c *Cluster) AllowForks() { c.rolledBack.Store(true) }

// ReadFile returns a file in the folder of the node's groups.
func (n *Node) ReadFile(name string) ([]byte, error) {
	f, err := n.disk.Mount(nil).Open(filepath.Join(n.dir, name))
	if err != nil {
		return nil, err
	}
	return disk.ReadAll(f)
}
