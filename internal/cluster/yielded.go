package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/store/group"
	"tidewell/internal/store/statefile"
)

// keepYieldedStacks turns the stacks of a second cluster that this node gave up into forks, which are reported and can be opened.
func keepYieldedStacks(groupsDir string) error {
	dirs, failed := member.YieldedDirs(groupsDir)
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		failed = errors.Join(failed, err)
		for _, entry := range entries {
			fork := group.Fork{Group: group.ID(entry.Name()), Kind: group.SetAside, UnixMilli: time.Now().UnixMilli()}
			_, isStack := directory.StackOf(fork.Group)
			if _, isReplica := group.ParseFork(fork.Name()); isStack && isReplica {
				failed = errors.Join(failed, os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(groupsDir, fork.Name())), statefile.SyncDir(groupsDir))
			}
		}
	}
	return failed
}
