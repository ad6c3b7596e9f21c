package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

// discarded is a stack's replica that this node had before it joined anew. If it has writes
// that the cluster lacks it becomes a fork, which is reported and can be opened.
type discarded struct {
	id              group.ID
	dir             string
	ofSecondCluster bool
}

func listDiscarded(groupsDir string) (replicas []discarded, _ error) {
	dirs, failed := member.DiscardedDirs(groupsDir)
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		failed = errors.Join(failed, err)
		ofSecondCluster := member.IsOfSecondCluster(dir)
		for _, entry := range entries {
			id := group.ID(entry.Name())
			if _, isStack := directory.StackOf(id); isStack && wire.CheckGroup(entry.Name()) == nil {
				replicas = append(replicas, discarded{id, filepath.Join(dir, entry.Name()), ofSecondCluster})
			}
		}
	}
	return replicas, failed
}

// keepYielded makes forks of a second cluster's stacks, before the groups start. It returns the other replicas.
func keepYielded(groupsDir string) (others []discarded, _ error) {
	replicas, failed := listDiscarded(groupsDir)
	for _, old := range replicas {
		if !old.ofSecondCluster {
			others = append(others, old)
			continue
		}
		fork := group.Fork{Group: old.id, Kind: group.SetAside, UnixMilli: time.Now().UnixMilli()}
		failed = errors.Join(failed, os.Rename(old.dir, filepath.Join(groupsDir, fork.Name())), statefile.SyncDir(groupsDir))
	}
	return others, failed
}

// reclaim compares each replica with its stack as that is now.
func (c *Cluster) reclaim(replicas []discarded) {
	ctx := c.Context()
	for gap := time.Second / 4; len(replicas) > 0 && wait.For(ctx, gap); gap = min(2*gap, time.Minute) {
		replicas = slices.DeleteFunc(replicas, func(old discarded) bool {
			listed, err := c.Directory.Locate(ctx, old.id)
			if err == nil && len(listed.Voters) == 0 {
				return c.settleNameless(old)
			}
			return err == nil && c.Groups.Reclaim(ctx, old.id, old.dir, listed.Voters) == nil
		})
	}
}

// settleNameless reports whether the replica of a stack without a name needs no further look. A recovery may give a free name back.
// One that another stack has, as after a restore from the archive, will never lead to these writes, so they are kept as a fork.
func (c *Cluster) settleNameless(old discarded) bool {
	if _, err := os.Stat(old.dir); errors.Is(err, os.ErrNotExist) {
		return true
	}
	stack, _ := directory.StackOf(old.id)
	holder, lookupErr := c.Directory.Lookup(c.Context(), stack.Name()) // first, since a name is released before it is taken again
	if destroyed, err := c.Directory.Released(c.Context(), stack); err != nil || destroyed {
		return err == nil
	}
	return lookupErr == nil && holder.ID != stack && c.Groups.KeepAsFork(old.id, old.dir) == nil
}

// DiscardedReplicas returns the folders of those that may yet become forks.
func (c *Cluster) DiscardedReplicas() (dirs []string, _ error) {
	replicas, err := listDiscarded(c.groupsDir)
	for _, old := range replicas {
		dirs = append(dirs, old.dir)
	}
	return dirs, err
}
