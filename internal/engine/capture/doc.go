// Package capture freezes the processes under a stub, saves them as an image,
// and rebuilds them from it. It knows nothing of stacks or clusters.
//
// It owns the process tree, threads, registers, signals, timers and the layout
// of memory. Page content belongs to package pager, and descriptors and IPC
// objects to package fdstate.
//
// Saving stops every thread with ptrace, reads /proc, and has each thread run a
// short stub.Table for what only it can ask. To restore, the stub
// forks a builder, which forks the tree, and every process and thread rebuilds
// itself from one table in shared memory, all in parallel. Each thread then
// waits at a futex, and when it is resumed the usher leads it back into its system call.
//
// Usage surveys which pages a booted tree touches, so that its first image has a working set.
package capture

import (
	"fmt"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/image"
)

// Unsupported names kernel state that cannot be saved. The tree is unharmed.
type Unsupported = fdstate.Unsupported

// ErrBusy means that the tree cannot be saved just now. Thaw it and try again later.
var ErrBusy = fdstate.ErrBusy

func unsupported(format string, args ...any) error {
	return &Unsupported{What: fmt.Sprintf(format, args...)}
}

func busy(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBusy, fmt.Sprintf(format, args...))
}

func unusable(format string, args ...any) error {
	return fmt.Errorf("%w: %w", image.ErrUnusable, fmt.Errorf(format, args...))
}
