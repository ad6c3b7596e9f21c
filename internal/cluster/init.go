package cluster

import (
	"fmt"
	"path/filepath"

	"tidewell/internal/cluster/member"
)

const groupsFolder = "groups"

// Init orders the node in dir to found a cluster. A member is refused: it would keep the order for a later, empty start.
func Init(dir string) error {
	if member.HasCluster(filepath.Join(dir, groupsFolder)) {
		return fmt.Errorf("the node in %s has a cluster already", dir)
	}
	return member.OrderFounding(dir)
}
