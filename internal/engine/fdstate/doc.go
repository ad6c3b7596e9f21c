// Package fdstate saves and rebuilds what a frozen process tree has in the
// kernel outside its memory: descriptors and the objects behind them, file
// locks, the contents of /tmp and /dev/shm, and System V IPC.
//
// [Capture] only looks: the tree can thaw afterwards and miss nothing. What it
// cannot save it names in an [Unsupported] error.
//
// [Open] turns a [State] into a [Plan]: lists of system calls that the caller
// runs inside the new tree with the tenant's rights, so an image can reach
// nothing that its program could not. Descriptions that several processes share
// are made once, at staging numbers above the program's own, and inherited:
//
//	0 ...... program's descriptors ...... | external, objects, shared | Limit
//
// Each process then moves its share into place and opens the rest itself.
//
// The calling process never touches a file on a FUSE mount, since it may be the
// mount's server. Those are known only from /proc, or read by a helper process,
// for which main must call reexec.Init.
package fdstate

import (
	"errors"
	"fmt"
)

// Unsupported names kernel state that cannot be saved.
type Unsupported struct{ What string }

func (u *Unsupported) Error() string { return "cannot save " + u.What }

func unsupported(format string, args ...any) error {
	return &Unsupported{What: fmt.Sprintf(format, args...)}
}

// ErrBusy marks state that cannot be saved but passes as the program runs, such
// as a connection that waits to be accepted. Thaw the tree and try again.
var ErrBusy = errors.New("caught in mid-exchange")

func busy(what string) error { return fmt.Errorf("%w: %s", ErrBusy, what) }
