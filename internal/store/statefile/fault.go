package statefile

import (
	"errors"

	"golang.org/x/sys/unix"
)

// IsDiskFault reports whether err comes from a bad sector, or from a file system that found its own
// records damaged. A lack of room, memory or descriptors is no such fault: it passes, and leaves the file whole.
func IsDiskFault(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EBADMSG) || errors.Is(err, unix.EUCLEAN)
}
