package host

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/trap"
)

// Errors that callers tell apart.
var (
	// ErrKilled means that the instance is gone.
	ErrKilled = errors.New("the stack was stopped on this node")
	// ErrBusy means that a freeze met a deploy or a one-off command.
	ErrBusy = errors.New("the stack is busy")
)

// Spec describes one stack for one epoch. Its functions are called from several
// goroutines, with a context that ends when the instance is killed.
type Spec struct {
	ID        app.ID
	Release   app.Release
	BundleDir string
	// FindBundle stands in for an empty BundleDir, and is not called until the app starts. It may be nil.
	FindBundle func(context.Context) (dir string, err error)
	// Servers returns the bundles of the kept releases that are no sites. It may be nil.
	Servers func() (bundles []string)
	// Sealed names the images that may be used. Leave out those that are spent.
	Sealed Sealed
	// Likely lists the parts to rebuild at once, before anything asks for them.
	Likely []app.Part
	// IsWanted reports whether anything has asked for the stack yet. Nil means that it has.
	IsWanted func() bool
	// NewDatabase says that the database's volume was empty. It only decides how fast a boot makes the cluster.
	NewDatabase bool
	// DurableCache is what RecordCache last recorded.
	DurableCache bool

	// Volume returns the folder of a durable part's volume, whose root must belong
	// to uid. It may block until the epoch is ours, and is called for each
	// start of the part.
	Volume func(ctx context.Context, part app.Part, uid int) (dir string, err error)
	// LookUpAhead names files, from the root of a volume that Volume has returned, which are about to be opened. It does not block, and may be nil.
	LookUpAhead func(part app.Part, paths []string)
	// ReadBuffered says that the database, which has its volume, is about to read the app's tables for the first time. It does not block, and may be nil.
	ReadBuffered func()
	// Sync returns once all that was written to the part's volume is durable. If it
	// fails, the instance must be killed. It may be nil.
	Sync func(context.Context, app.Part) error
	// Witness is to watch every program that has /data. It may be nil.
	Witness *trap.Witness
	// Unlimit lifts the limits of the part's volume until limit is called. It may be nil.
	Unlimit func(app.Part) (limit func())
	// CheckpointDue waits until the database has changed enough to need a checkpoint, and reports false if its context ends first. It may be nil.
	CheckpointDue func(context.Context) bool
	// HasStaging reports whether /data durably has service.StagingFolder. It may be nil; if not, neither are Sync and Unlimit.
	HasStaging func() (bool, error)
	// HasFiles reports whether /data has anything but folders, synced or not. It may be nil.
	HasFiles func(context.Context) (bool, error)
	// RemoveDeadSockets deletes the sockets in /data that nothing is bound to, once Volume has returned it. It may be nil.
	RemoveDeadSockets func() error
	// GuardFiles posts a volume.Guard at /data. It is nil if HasFiles is.
	GuardFiles func(mayChange func(tid int, isNaming bool) bool) (recall func())
	// GuideToScratch posts a volume.Guide at /data, for service.ScratchFolders. It may be nil.
	GuideToScratch func(guide func(tid int, name string) bool) (recall func())
	// Veil posts a volume.Veil at /data. It may be nil.
	Veil func(veil func(tid int) string) (recall func())
	// DataFileBytes returns the durable length of a file, by its path within /data. It may be nil if no image is of an earlier release.
	DataFileBytes func(path string) (int64, error)
	// MayRunOnOldest reports whether a node of the oldest level may yet run the stack. It does not block, and may be nil.
	MayRunOnOldest func() bool
	// HasCacheVolume reports whether the cache can be durable. It may be nil; if not, neither is RecordCache.
	HasCacheVolume func() bool
	// RecordCache commits whether the file on the cache's volume is current, and so whether a boot may load it.
	RecordCache func(durable bool) error
	// RecordStart must return nil before an untried release boots. It follows Spend, and may be nil.
	RecordStart func(version int) error
	// Spend must return nil before a part runs, from its image or from a boot.
	Spend func(context.Context, app.Part) error
	// CloseIdle closes the connections from Dial that are kept for later requests, each once it is idle. It may be nil.
	CloseIdle func()
	// Gate must return nil before outbound bytes leave the stack.
	Gate func(context.Context) error
	// IsSuspended reports whether the app may not start, though its servers may. It may be nil.
	IsSuspended func() bool
	// Renewing reports whether Save is to stop the running parts cleanly, not to capture them. It may be nil.
	Renewing func() bool
	// Spares reports whether such a Save is to capture the part all the same. It may be nil.
	Spares func(app.Part) bool
	// SparesKeys reports whether Save is to store a volatile cache's keys beside its image. It may be nil.
	SparesKeys func() bool
	// CopyFreeBytes is that of image.Options.
	CopyFreeBytes func() int64
	// FetchBlock heals a damaged block from another copy of the image. It may be nil.
	FetchBlock func(context.Context, app.Part, image.Ref, image.BlockID) ([]byte, error)
}

// What a sleeping stack is.
type (
	Sealed     = image.Sealed
	SealedPart = image.SealedPart
)

// Origin says how a part came up.
type Origin string

// The origins, as the Tidewell-Wake header spells them.
const (
	FromImage Origin = "image"
	FromBoot  Origin = "cold"
)

// PartStatus describes one part of an instance.
type PartStatus struct {
	State app.State `json:"state"`
	// Origin is empty until the part has come up in this instance.
	Origin Origin `json:"origin,omitempty"`
	// Note says why the part booted or was stopped.
	Note string `json:"note,omitempty"`
	// Failure says why the part could not start, or how the app ended unasked. It lasts until the part is up again.
	Failure string `json:"-"`
	// TurnedAway says that the Failure is only that its node was too busy to start it.
	TurnedAway bool `json:"-"`
	// Crashed has the last two times in this instance that the app ended unasked, the later first.
	Crashed [2]time.Time `json:"-"`
	// Relieved says that it came up while its predecessor served, so that no request has waited for it.
	Relieved bool `json:"-"`
	// Asked and Ready bound the wait for the part's latest start.
	Asked time.Time `json:"asked,omitzero"`
	Ready time.Time `json:"ready,omitzero"`
	// Phases may overlap, and begin before Asked for a part rebuilt ahead of time.
	Phases    []Phase `json:"phases,omitempty"`
	BytesRead int64   `json:"bytes_read"`
	Faults    int64   `json:"faults"`
	// FaultTime is how long the node has spent on the part's faults, those that needed no disk included.
	FaultTime time.Duration `json:"fault_ns"`
	// AllFaults counts those, and SlowFaults the ones that took over 2 ms.
	AllFaults  int64 `json:"all_faults,omitempty"`
	SlowFaults int64 `json:"slow_faults,omitempty"`
}

// Phase is one timed step of a part's start. Its name is a valid Server-Timing token.
type Phase struct {
	Name  string        `json:"name"`
	Start time.Time     `json:"start"`
	Took  time.Duration `json:"took_ns"`
}

// RunSpec describes a one-off command beside the app, with its files, environment,
// /data, database and cache. The PostgreSQL client programs are on its PATH unless
// the release has its own root.
type RunSpec struct {
	Release   app.Release
	BundleDir string
	Argv      []string
	// Starting, if set, is called once the parts are up, before the command starts.
	Starting func()
	// KeptIn, if set, lets the command connect only to the stack's own servers, and is told where else it has tried.
	KeptIn func(tried netip.AddrPort, isPostgres bool)
	// LogAs, if set, sends the output to the app's log, from that source, and to neither stream.
	LogAs string
	// Terminal, if set, needs Stdin and Stdout.
	Terminal *Terminal
	// Any of the streams may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}
