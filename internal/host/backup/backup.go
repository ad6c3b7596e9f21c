// Package backup dumps a running stack's database, proves that the dump loads, and swaps a backup in for the stack's data.
// It decides the steps and their order. Running them is left to a Stack.
package backup

import (
	"context"
	"io"
	"net"

	"tidewell/internal/app"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// Stack is the instance whose data is backed up.
type Stack struct {
	Runner   Runner
	App      App
	Database Database
	Cache    Cache
}

// Runner runs programs beside the parts.
type Runner interface {
	// Admit brings the used servers up, and keeps the stack from freezing. excused, unless nil, names the failures that are no obstacle.
	Admit(_ context.Context, excused func(error) bool) (*guest.Guest, error)
	// Run runs a program to its end.
	Run(_ context.Context, _ Program, stdin io.Reader, stdout, stderr io.Writer) (status int, _ error)
	NewServer(Program) (Server, error)
	Release() app.Release
	Logf(format string, args ...any)
}

// Program is a service of the node's, with the name of its lines in the log, and the part whose volume it gets, if any.
type Program struct {
	service.Service
	Source string
	Volume app.Part
}

// Server is a PostgreSQL beside the stack's own, in a sandbox that is ready for it.
type Server interface {
	Service() service.Service
	Cell() *sandbox.Cell
	// Furnish gives one without a volume what the database's would bring: the listed extensions, and an empty cluster to copy.
	Furnish(context.Context) error
	Boot(context.Context) error
	Dial(context.Context) (net.Conn, error)
	// Stop says how it ended, unless that was cleanly.
	Stop(context.Context) (failure string, _ error)
	Close()
}

// App is the part that must hold still.
type App interface {
	Ensure(context.Context) error
	WhilePaused(_ context.Context, snapshot func(context.Context) error) error
	// Evict stops the app, and has requests wait until letBoot is called, which is due also after an error.
	Evict(context.Context) (letBoot func(), _ error)
}

// Database is the stack's own PostgreSQL.
type Database interface {
	Ensure(context.Context) error
	// IsAtFault reports whether a start has failed through the program, and not the platform.
	IsAtFault(error) bool
	Restart(_ context.Context, note string) error
	// ShutOut cuts the node's connections, and holds new ones until letIn is called, which is due also after an error.
	ShutOut(context.Context) (letIn func(), _ error)
	// ListenBeside opens a port in the stack's network, for a proxy to the database.
	ListenBeside(context.Context) (_ *net.TCPListener, dial func() (net.Conn, error), _ error)
}

// Cache is the stack's Redis, which is in no backup.
type Cache interface {
	IsDurable() bool
	IsAtFault(error) bool
	Dial(context.Context) (net.Conn, error)
}

// Options describes the node and the stack's volumes.
type Options struct {
	// Lifetime ends when the instance is killed. Nothing else ends a restore that has committed.
	Lifetime context.Context
	Programs service.Programs
	Dir      string // the node's
	UID      int    // the stack's
	// VolumeSizes returns those of the volumes that have a replica on this node. It may be nil.
	VolumeSizes func() []int64
	// TrialMemoryBytes replaces trialMemoryBytes, in tests.
	TrialMemoryBytes int64
	// These are as in host.Spec.
	HasStaging func() (bool, error)
	Unlimit    func(app.Part) (limit func())
	Sync       func(context.Context, app.Part) error
}

// Keeper makes and loads the backups of one instance.
type Keeper struct {
	stack     Stack
	opts      Options
	staging   staging
	trialTurn chan struct{} // holds a token while a backup is tried
}

// New does not call the stack.
func New(stack Stack, opts Options) *Keeper {
	return &Keeper{stack: stack, opts: opts, trialTurn: make(chan struct{}, 1)}
}
