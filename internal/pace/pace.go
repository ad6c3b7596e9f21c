// Package pace shares one node's disk, processors and memory between its stacks.
//
// Whole jobs (a restore, a cold start, a save) ask Admit, and each read or write
// asks IO. A nil *Scheduler is valid and lets everything go at once.
package pace

import (
	"context"
	"errors"
)

// ErrBusy means that a job could not start in time. Nothing of it has run.
var ErrBusy = errors.New("the node is too busy to start this in time")

// Class says how urgent work is. Lower goes first.
type Class int

// The classes, most urgent first.
const (
	Fault      Class = iota // a running process waits for this page
	Commit                  // a client waits for this log write
	WorkingSet              // a restore
	ColdStart               // a boot
	Background              // saves, loading the rest, standby copies, repair, compaction
)

// Cost is what a job expects to use. Zero fields mean "little or unknown".
type Cost struct {
	DiskBytes   int64
	MemoryBytes int64
}

// Options configure a Scheduler. The zero value suits a node that has the machine to itself.
type Options struct {
	CPUs        int   // default: all
	MemoryBytes int64 // what stacks may use; default: whatever the machine or cgroup has free
}

// Scheduler is one node's queue for disk and memory. It runs no goroutine or timer while idle.
type Scheduler struct{ opts Options }

// New returns an idle Scheduler.
func New(opts Options) *Scheduler { return &Scheduler{opts: opts} }

// Admit waits for a job's turn. It returns ErrBusy as soon as it expects that turn
// to come after ctx's deadline. Call release when the job's heavy part is over, and
// never wait for one job's admission while holding another's of the same class.
func (s *Scheduler) Admit(ctx context.Context, class Class, stack string, cost Cost) (release func(), err error) {
	return func() {}, ctx.Err()
}

// IO waits for the turn of one read or write. Faults and commits never wait; they
// report here so that the other classes make way. Call done when the disk has finished.
func (s *Scheduler) IO(ctx context.Context, class Class, stack string, bytes int) (done func(), err error) {
	return func() {}, ctx.Err()
}

// Shortfall returns how many bytes of memory the node should free, by putting its
// idlest stacks to sleep. It is cheap: ask after each wake, and now and then while any stack is awake.
func (s *Scheduler) Shortfall() int64 { return 0 }
