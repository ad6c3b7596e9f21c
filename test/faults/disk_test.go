package faults

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/user/dev"
)

func (a *tenant) imageDir(n *dev.Node) string { return filepath.Join(n.Dir, "images", string(a.id)) }

func (a *tenant) replicaDir(n *dev.Node) string {
	return filepath.Join(n.Dir, "groups", string(directory.GroupID(a.id)))
}

func (a *tenant) machineDir(n *dev.Node) string { return filepath.Join(a.replicaDir(n), "machine") }

// checkpoint returns what the node's replica has stored, which is zero if it cannot be read.
func (a *tenant) checkpoint(n *dev.Node) ledger.State {
	state, _ := new(ledger.Set).Peek(a.machineDir(n))
	return state.State
}

// awaitRest waits until the replicas on the nodes have all stored the sleeping stack's seal.
func (a *tenant) awaitRest(nodes ...*dev.Node) {
	a.t.Helper()
	epoch := a.Status(a.name).Epoch
	a.Eventually("the replicas of "+a.name+" agree", func() bool {
		return !slices.ContainsFunc(nodes, func(n *dev.Node) bool {
			_, undamaged := os.Stat(filepath.Join(a.replicaDir(n), "damaged"))
			state := a.checkpoint(n)
			return undamaged == nil || state.Epoch != epoch || state.Open
		})
	})
}

// awaitVoters waits until each of the nodes has stored that they, and no others, are the stack's voters.
func (a *tenant) awaitVoters(nodes ...*dev.Node) {
	a.t.Helper()
	a.Eventually("the replicas of "+a.name+" have finished changing", func() bool {
		var first wal.Members
		return !slices.ContainsFunc(nodes, func(n *dev.Node) bool {
			log, err := wal.Read(disk.OS{}, a.replicaDir(n))
			if n == nodes[0] {
				first = log.Members
			}
			return err != nil || log.Members.Index != first.Index || first.Joint() || len(first.Learners) > 0 || len(first.Voters) != len(nodes)
		})
	})
}

// manifests returns the names of the node's images. Copies of an image have the same name.
func (a *tenant) manifests(n *dev.Node) []string {
	names, _ := fs.Glob(os.DirFS(a.imageDir(n)), "*/*.image")
	return names
}

// awaitStandby returns the node that has a copy of the sleeping stack's images.
func (a *tenant) awaitStandby() (standby *dev.Node) {
	a.t.Helper()
	owner := a.owner()
	a.Eventually(a.name+" has a standby", func() bool {
		wanted := a.manifests(owner)
		for _, standby = range a.Others(owner) {
			held := a.manifests(standby)
			if len(wanted) == len(app.Parts) && !slices.ContainsFunc(wanted, func(name string) bool { return !slices.Contains(held, name) }) {
				return true
			}
		}
		return false
	})
	return standby
}

// removeImages outlasts a compaction that is adding files.
func (a *tenant) removeImages(n *dev.Node) {
	a.Eventually("the images are removed", func() bool { return os.RemoveAll(a.imageDir(n)) == nil })
}

// proveReplica has a node serve the whole stack from its own replica, while its vote is needed.
func (a *tenant) proveReplica(n *dev.Node) {
	a.t.Helper()
	replicas := a.Status(a.name).Replicas // a node that has joined anew has the data before it has a vote
	a.awaitVoters(slices.DeleteFunc(slices.Clone(a.Nodes), func(other *dev.Node) bool { return other != n && !slices.Contains(replicas, other.Name) })...)
	a.write(n)
	if owner := a.owner(); owner == n {
		absent := a.Others(n)[0]
		absent.Kill()
		defer a.Restart(absent)
	} else {
		// The survivor with the images takes over, so leave them on n alone.
		a.sleep()
		a.awaitStandby()
		a.awaitRest(n)
		owner.Kill()
		defer a.Restart(owner)
		for _, other := range a.Others(owner) {
			a.removeImages(other)
		}
		copyTree(a.t, a.imageDir(owner), a.imageDir(n))
		a.read(n)
	}
	a.killPart(n, app.DB) // or it would answer from its buffers
	a.writeAndRead(n)
	require.Equal(a.t, n, a.owner())
}

// copyTree adds the files under from to those under to.
func copyTree(t *testing.T, from, to string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(to, 0o700))
	run(t, "cp", "-a", from+"/.", to)
}

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	output, err := exec.Command(program, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func glob(t *testing.T, pattern ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "nothing matches %s", filepath.Join(pattern...))
	return paths
}

// flipBits changes a file in place, at the offsets that pick finds in its content.
func flipBits(t *testing.T, path string, pick func(content []byte) []int) (flipped int) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	defer file.Close()
	offsets := pick(content)
	for _, at := range offsets {
		_, err := file.WriteAt([]byte{content[at] ^ 4}, int64(at))
		require.NoError(t, err)
	}
	return len(offsets)
}

// inBallast picks an offset in every 256 KiB of the tally app's ballast.
func inBallast(content []byte) (offsets []int) {
	const gap = 256 << 10
	words := bytes.Repeat([]byte("BALLAST."), 64)
	for at := 0; at < len(content); at += gap {
		found := bytes.Index(content[at:], words)
		if found < 0 {
			break
		}
		at += found
		offsets = append(offsets, at)
	}
	return offsets
}

// inPackedBallast is inBallast for an image's layer. Packed, a page of it is
// under 700 bytes: a long run of tokens that each repeat a word, and soon after them that word.
func inPackedBallast(content []byte) (offsets []int) {
	const gap, near = 32 << 10, 256
	repeats, word := bytes.Repeat([]byte{0xff}, 64), regexp.MustCompile(`BALL|LAST|ST\.B`)
	for at := 0; at < len(content); at += len(repeats) {
		found := bytes.Index(content[at:], repeats)
		if found < 0 {
			break
		}
		at += found
		if place := word.FindIndex(content[at:min(at+near, len(content))]); place != nil {
			offsets, at = append(offsets, at+place[0]), at+gap
		}
	}
	return offsets
}

// logged reports whether one line of the node's log has all the texts.
func logged(n *dev.Node, texts ...string) bool {
	log, _ := os.ReadFile(n.LogPath())
	return slices.ContainsFunc(bytes.Split(log, []byte("\n")), func(line []byte) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !bytes.Contains(line, []byte(text)) })
	})
}
