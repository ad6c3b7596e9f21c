package host

import (
	"context"
	"errors"
	"io"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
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
	// Sealed names the images that may be used. Leave out those that are spent.
	Sealed Sealed
	// Likely lists the parts to rebuild at once, before anything asks for them.
	Likely []app.Part
	// NewDatabase says that the database's volume was empty. It only decides how fast a boot makes the cluster.
	NewDatabase bool

	// Volume returns the folder of a durable part's volume, whose root must belong
	// to uid. It may block until the epoch is ours, and is called for each
	// start of the part.
	Volume func(ctx context.Context, part app.Part, uid int) (dir string, err error)
	// Sync returns once all that was written to the part's volume is durable. If it
	// fails, the instance must be killed. It may be nil.
	Sync func(context.Context, app.Part) error
	// Unlimit lifts the limits of the part's volume until limit is called. It may be nil.
	Unlimit func(app.Part) (limit func())
	// HasStaging reports whether /data durably has service.StagingFolder. It may be nil; if not, neither are Sync and Unlimit.
	HasStaging func() (bool, error)
	// Spend must return nil before a part runs, from its image or from a boot.
	Spend func(context.Context, app.Part) error
	// Gate must return nil before outbound bytes leave the stack.
	Gate func(context.Context) error
	// FetchBlock heals a damaged block from another copy of the image. It may be nil.
	FetchBlock func(context.Context, app.Part, image.Ref, image.BlockID) ([]byte, error)
}

// Sealed is all that a sleeping stack needs to wake, beside its images and
// volumes. It is stored in the stack's log, so fields keep their keys for ever.
type Sealed struct {
	Parts map[app.Part]SealedPart `cbor:"1,keyasint,omitempty"`
	// Links holds the listeners and connections between the parts. It stays valid
	// when a part is left out of Parts: that part's connections are reset.
	Links []byte `cbor:"2,keyasint,omitempty"`
}

// SealedPart is one part of a sleeping stack.
type SealedPart struct {
	// Image is zero if the part has none and must boot.
	Image image.Ref `cbor:"1,keyasint"`
	// Note says why the part was stopped cleanly instead of captured.
	Note string `cbor:"2,keyasint,omitempty"`
	// DataOnly says that Image holds no process, only a file to boot from.
	DataOnly bool `cbor:"3,keyasint,omitempty"`
	// Version is that of the release which the app's image runs, or which was stopped cleanly
	// to sleep. An image of another version than Spec.Release is not used.
	Version int `cbor:"4,keyasint,omitempty"`
	// Port is where the app's image listens.
	Port int `cbor:"5,keyasint,omitempty"`
	// Platform is the only capture.Platform that the image runs on, or zero if that is not known or any will do.
	Platform uint64 `cbor:"6,keyasint,omitempty"`
}

// RunsOn reports whether no image is known to need another platform. Zero is one that is not known.
func (s Sealed) RunsOn(platform uint64) bool {
	for _, part := range s.Parts {
		if part.Platform != platform && part.Platform != 0 && platform != 0 && !part.Image.IsZero() {
			return false
		}
	}
	return true
}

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
	// Asked and Ready bound the wait for the part's latest start.
	Asked time.Time `json:"asked,omitzero"`
	Ready time.Time `json:"ready,omitzero"`
	// Phases may overlap, and begin before Asked for a part rebuilt ahead of time.
	Phases    []Phase `json:"phases,omitempty"`
	BytesRead int64   `json:"bytes_read"`
	Faults    int64   `json:"faults"`
	// FaultTime is how long the node has spent on the part's faults, those that needed no disk included.
	FaultTime time.Duration `json:"fault_ns"`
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
	// Any of the streams may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// BuildSpec describes a build command. It runs in a sandbox of its own with
// outbound connections, but no database, cache or /data.
type BuildSpec struct {
	ID      app.ID
	Release app.Release // for Env and Limits
	// Dir is the app's folder, which the command may change. Its files belong to
	// the stack's uid afterwards. It must be a private copy.
	Dir    string
	Argv   []string
	Output io.Writer
}
