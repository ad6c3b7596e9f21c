package node

import (
	"tidewell/internal/pace"
	"tidewell/internal/store/group/marks"
)

// shareDisk joins the cluster's other nodes on this disk, if there are any. A failure costs only time.
func (n *node) shareDisk(clusterKey []byte) {
	err := marks.Claim(pace.BoardsDir)
	if err == nil {
		err = n.pace.ShareDisk(pace.BoardsDir, clusterKey)
	}
	if err != nil {
		n.logger.Info("other nodes on this disk will not make way for this one's wakes", "folder", pace.BoardsDir, "error", err)
	}
}
