package member

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

// Repair replaces no replica of a node that is up. So one whose disk has stopped taking writes goes down.
const (
	// unwritableGaps is how long that must last, in gaps between probes.
	unwritableGaps = 20
	// replacingNodes can hold all copies of a stack.
	replacingNodes = 3
)

var errUnwritable = errors.New("this node's disk refuses writes, so it stops and its replicas are replaced")

// isRefusal is false for a disk that is only full.
func isRefusal(err error) bool { return statefile.IsDiskFault(err) || errors.Is(err, unix.EROFS) }

// mayBeUnwritable writes nothing, so an idle node may ask.
func (l *List) mayBeUnwritable() bool {
	file, err := os.OpenFile(l.identity.path, os.O_WRONLY, 0) // after an error, ext4 still passes access(2)
	if err == nil {
		err = file.Close()
	}
	return l.unwritable.Load() || isRefusal(err)
}

func (l *List) isReplaceable() bool {
	others := slices.DeleteFunc(l.Neighbours(), func(n Neighbour) bool { return n.ID == l.selfID || n.Health != Up || n.Draining || n.Unwritable })
	return len(others) >= replacingNodes
}
