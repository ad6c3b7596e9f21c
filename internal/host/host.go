// Package host runs stacks on this machine: it boots, restores, freezes and saves
// their parts. It knows nothing of the cluster; a Spec's functions tell it when a
// part may run.
package host

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"

	"tidewell/internal/app"
	"tidewell/internal/applog"
	"tidewell/internal/pace"
	"tidewell/internal/service"
)

var errNotBuilt = errors.New("not built yet")

// Options configures a Host. Only Dir is required.
type Options struct {
	// Dir is the node's folder. The host uses images/ and logs/ in it.
	Dir  string
	Pace *pace.Scheduler
	// Programs says where PostgreSQL and Redis are, if not in the usual places.
	Programs service.Programs
	// SharedDirs are folders that every app may read, beside the system's own.
	SharedDirs []string
	// NoCgroups leaves cgroups alone: no limits on memory, CPU or processes.
	NoCgroups bool
	// AllowedRanges are private addresses that apps may connect to all the same.
	AllowedRanges []netip.Prefix
	// EagerRestore loads whole images before a part runs, for comparison.
	EagerRestore bool
	// PoolSize is how many sandboxes are made ahead of time. Zero means the
	// default, and a negative number none.
	PoolSize int
	Logger   *slog.Logger
}

// Host runs the stacks of one node.
type Host struct{}

// Check lists what this machine lacks for running stacks, or returns nil.
func Check(Options) error { return nil }

// New prepares a host.
func New(Options) (*Host, error) { return &Host{}, nil }

// Close frees what was made ahead of time. Kill every instance first.
func (h *Host) Close() error { return nil }

// Start makes the instance of a stack for one epoch. It does not block, and
// nothing runs until Ensure.
func (h *Host) Start(Spec) (*Instance, error) { return nil, errNotBuilt }

// ImageDir returns the folder that holds a part's images.
func (h *Host) ImageDir(app.ID, app.Part) string { return "" }

// Has reports whether this machine holds every image that sealed names.
func (h *Host) Has(app.ID, Sealed) bool { return false }

// Prune deletes the stack's images except those in keep. No instance may be running.
func (h *Host) Prune(id app.ID, keep Sealed) error { return errNotBuilt }

// Remove deletes the stack's images and logs.
func (h *Host) Remove(app.ID) error { return errNotBuilt }

// Logs returns the output of the stacks that ran on this node.
func (h *Host) Logs() *applog.Store { return nil }

// Build runs a build command, and fails unless it exits with status 0.
func (h *Host) Build(context.Context, BuildSpec) error { return errNotBuilt }

// Instance is one stack on this machine for one epoch.
type Instance struct{}

// Ensure returns once the part accepts connections: it restores the part, or boots
// it if it has no usable image or has crashed. The start carries on if ctx ends.
// While the instance is frozen, Ensure waits for Thaw.
func (in *Instance) Ensure(context.Context, app.Part) error { return errNotBuilt }

// Dial ensures the part and connects to it. For the app it is the current version.
func (in *Instance) Dial(context.Context, app.Part) (net.Conn, error) { return nil, errNotBuilt }

// Parts describes each part.
func (in *Instance) Parts() map[app.Part]PartStatus { return nil }

// Busy says why the stack must not sleep yet, or "" if it is idle. It watches the
// stack for up to a second, so do not call it for a status page: keep its answer.
func (in *Instance) Busy(context.Context) string { return "" }

// Freeze stops every running part, after waiting for those that are starting. If it
// fails, nothing is frozen. Close the connections from Dial first.
func (in *Instance) Freeze(context.Context) error { return errNotBuilt }

// Thaw lets a frozen instance run on. Call it after Save has returned, and never once
// Save's result has been proposed as a seal.
func (in *Instance) Thaw() {}

// Save writes durable images of the frozen parts; parts that never ran keep theirs.
// A part that cannot be captured is stopped cleanly, which may write to its volume:
// flush the volumes again afterwards. Thaw or Kill must follow, also after an error.
func (in *Instance) Save(context.Context) (Sealed, error) { return Sealed{}, errNotBuilt }

// Kill ends every process of the stack and returns when they are gone. A process
// that waits on a volume dies only once the volume answers or is aborted.
func (in *Instance) Kill() {}

// Replace boots another release of the app beside the current one, copying its
// output to out, and returns once it accepts connections.
func (in *Instance) Replace(ctx context.Context, release app.Release, bundleDir string, out io.Writer) (*Candidate, error) {
	return nil, errNotBuilt
}

// Run runs a one-off command and returns its exit status. Ending ctx kills it.
func (in *Instance) Run(context.Context, RunSpec) (int, error) { return 0, errNotBuilt }

// Candidate is a new version of the app that runs but gets no requests yet.
type Candidate struct{}

// Promote sends new connections to the candidate. The old version is stopped once
// its connections from Dial have closed, or after 30 s: close the idle ones.
func (c *Candidate) Promote() {}

// Abandon kills the candidate, unless it was promoted.
func (c *Candidate) Abandon() {}
