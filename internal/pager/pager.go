// Package pager saves the memory of a frozen process tree, and brings it back on demand.
package pager

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"tidewell/internal/image"
)

// What a restored process passes to UFFDIO_API and UFFDIO_REGISTER. It makes its
// userfaultfd as root, with O_NONBLOCK and without UFFD_USER_MODE_ONLY.
const (
	Features           = 1<<1 | 1<<3 | 1<<6 | 1<<13 | 1<<15 // FORK, REMOVE, UNMAP, WP_UNPOPULATED, WP_ASYNC
	RegisterMode       = 1 | 2                              // MISSING, WP: for Private and Copied areas
	SharedRegisterMode = 1                                  // MISSING: for Shared areas
)

// SharedName is the name of the memfds that SharedObject returns.
const SharedName = "tidewell-shared"

// Untrapped, as the sixth argument of mremap or madvise, lets the call pass TrapFilter.
// It is for the calls that rebuild a process.
const Untrapped = 0x7469646577656c6c

// TrapFilter returns the seccomp program that every restored process must run under,
// installed with SECCOMP_FILTER_FLAG_NEW_LISTENER. The listener goes to Pager.Trap.
func TrapFilter() []unix.SockFilter { return nil }

// Kind says how an area's content is kept.
type Kind uint8

// The kinds of area.
const (
	Private Kind = iota + 1 // anonymous
	Copied                  // a private file mapping, saved whole and restored anonymous
	Shared                  // shared anonymous memory
	File                    // an unchanged file mapping, to be read ahead; never a file on a volume
)

// Area is one mapping.
type Area struct {
	Start, End uint64
	Kind       Kind
	Object     int    // Shared: which object, counted from 0 over the whole tree
	Offset     uint64 // Shared: where Start lies in the object
	WipeOnFork bool
}

// Space is one address space of a frozen tree.
type Space struct {
	PID   int    // as this process sees it
	Areas []Area // in address order
}

// Keeper is the tree's pid 1.
type Keeper interface {
	// Hold keeps a copy of fd open until release, or until the whole tree is dead.
	Hold(fd int) (release func(), err error)
	// Kill ends the whole tree.
	Kill()
}

// Options configure a Pager.
type Options struct {
	image.Options
	Keeper Keeper
	Eager  bool // WaitWorkingSet loads the whole image
}

// Stats count a Pager's work so far.
type Stats struct {
	Faults, ZeroFaults         int64 // served from the image; served with zeros
	WorkingSetBytes, BytesRead int64 // BytesRead includes the working set
}

// Pager serves one restored tree.
type Pager struct{}

// Open checks the image and starts to read its working set. ctx covers only the call.
func Open(ctx context.Context, dir string, ref image.Ref, opts Options) (*Pager, error) {
	return nil, errors.ErrUnsupported
}

// Meta returns what was passed to Plan.Write.
func (p *Pager) Meta() []byte { return nil }

// SharedObject returns the memfd to map for a Shared area. The Pager owns it.
func (p *Pager) SharedObject(object int) (fd int, err error) { return -1, errors.ErrUnsupported }

// Trap takes over the listener of TrapFilter. Call it before the tree runs.
func (p *Pager) Trap(listener int) error { return errors.ErrUnsupported }

// Attach takes over the registered userfaultfd of the space with that index in Scan's
// list. From here on its faults are served; nothing may have touched a stored area before.
func (p *Pager) Attach(space, pid, uffd int) error { return errors.ErrUnsupported }

// WaitWorkingSet returns once the tree may run. Every space must be attached.
func (p *Pager) WaitWorkingSet(ctx context.Context) error { return errors.ErrUnsupported }

// Resumed says that the tree runs. Faults of the next moments shape the next working set.
func (p *Pager) Resumed() {}

// Err returns why the Pager killed the tree, or nil.
func (p *Pager) Err() error { return nil }

// Stats returns the counters.
func (p *Pager) Stats() Stats { return Stats{} }

// Close frees everything. Call it once the tree is dead.
func (p *Pager) Close() {}

// Plan is what a save will write. The tree must stay frozen until Write returns.
type Plan struct{}

// Scan finds the pages that changed since prev restored the tree; prev is nil for a
// booted tree. Scan and Write change nothing, so a save can be dropped and repeated.
func Scan(ctx context.Context, prev *Pager, spaces []Space) (*Plan, error) {
	return nil, errors.ErrUnsupported
}

// Stored reports whether a space's range must be registered at restore.
func (p *Plan) Stored(space int, start, end uint64) bool { return false }

// Write stores the image durably in dir, which must be prev's folder.
func (p *Plan) Write(ctx context.Context, dir string, meta []byte, opts image.Options) (image.Ref, error) {
	return image.Ref{}, errors.ErrUnsupported
}
