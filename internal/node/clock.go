package node

import (
	"slices"

	"tidewell/internal/peer"
)

func (n *node) clockWitnesses() (_ []peer.ID, isAlone bool) {
	return slices.DeleteFunc(slices.Clone(n.cluster.Members.Near()), n.cluster.IsDown), n.cluster.Members.Count() == 1
}
