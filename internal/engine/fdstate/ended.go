package fdstate

import (
	"bytes"
	"errors"
	"os"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"
)

// A file in /proc stays open after its process is reaped, and then only fails with ESRCH. Its path leads
// nowhere, or to a stranger. So the root of the rebuild, which exits, opens its own file in that one's place.
const rootsOwnFolder = "/proc/self/"

// stateFile matches the files that a program keeps open to watch a process. Reading them touches none of its memory.
var stateFile = regexp.MustCompile(`^/proc/\d+(/task/\d+)?/(stat|statm|status)$`)

// isOfReapedProcess reads through a description of its own, so that the program's keeps its place.
func isOfReapedProcess(h held, path string) bool {
	if !stateFile.MatchString(path) {
		return false
	}
	_, err := os.ReadFile(h.path())
	return errors.Is(err, unix.ESRCH)
}

func (d *description) markAsReaped(name string) { d.Path, d.Offset = []byte(rootsOwnFolder+name), 0 }

func (d description) isReaped() bool { return bytes.HasPrefix(d.Path, []byte(rootsOwnFolder)) }

// NeedsRootReaped reports whether the tree must not run until the root of its rebuild is gone.
func (s *State) NeedsRootReaped() bool {
	return slices.ContainsFunc(s.Descriptions, description.isReaped)
}
