package stack

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/stack/standby"
	"tidewell/internal/store/volume"
)

// Runner is the machine that stacks run on. Its methods are those of host.Host.
type Runner interface {
	standby.Images
	Start(host.Spec) (Instance, error)
	Mount(store *volume.Store, log volume.Log, opts volume.MountOptions) (Mount, error)
	Expect(app.ID, app.Part, host.Sealed)
	Remove(app.ID) error
}

// Instance is a stack's processes for one epoch. Its methods are those of host.Instance.
type Instance interface {
	Ensure(context.Context, app.Part) error
	Dial(context.Context, app.Part) (net.Conn, error)
	Parts() map[app.Part]host.PartStatus
	Attend(path string) (done func())
	EndSurvey()
	Busy(context.Context) string
	Blockages() []sandbox.Blockage
	NextWake(ctx context.Context, earlier time.Time) time.Time
	Workers() []app.WorkerStatus
	Logf(format string, args ...any)
	Freeze(context.Context) error
	Thaw()
	Save(context.Context) (host.Sealed, error)
	Kill()
	Replace(ctx context.Context, release app.Release, bundleDir string, out io.Writer, migrate func() error) (Candidate, error)
	HurryOldVersions(drain, goneWithin time.Duration) (gone []<-chan struct{})
	LeaveNoWebImage(context.Context) error
	SetRelease(release app.Release, bundleDir string)
	Run(context.Context, host.RunSpec) (int, error)
	EndGuests(ctx context.Context, cause error) (readmit func(), _ error)
	WhilePaused(ctx context.Context, cluster string, snapshot func(context.Context) error) error
	DumpDatabase(ctx context.Context, dump, notes io.Writer) (app.Dump, error)
	LoadBackup(context.Context, host.Backup) error
}

// Candidate is a new version that runs but gets no requests yet. Its methods are those of host.Candidate.
type Candidate interface {
	Promote()
	Abandon()
}

// Mount is a volume that an instance may write. Its methods are those of volume.Mounted.
type Mount interface {
	Dir() string
	DeviceName() string
	SetQuota(bytes int64)
	SetTimes(path string, times volume.Times) error
	RemoveDeadSockets() error
	Flush(context.Context) error
	Abort()
}

// Bundles provides the files of releases.
type Bundles interface {
	Ensure(ctx context.Context, digest string, from []peer.ID) (dir string, err error)
}

// Standby keeps second copies of images.
type Standby interface {
	standby.Copies
	// FetchBlock gets one block of an image from any of the given nodes.
	FetchBlock(ctx context.Context, id app.ID, part app.Part, ref image.Ref, block image.BlockID, from []peer.ID) ([]byte, error)
}

// Machine is the Runner of a real machine. Volumes are mounted beneath MountDir.
type Machine struct {
	*host.Host
	MountDir string
}

// ClearMounts removes what an earlier run left beneath MountDir. A node that is killed
// just as it mounts its first volume has nobody yet to unmount it.
func (m Machine) ClearMounts() {
	left, _ := os.ReadDir(m.MountDir)
	for _, entry := range left {
		dir := filepath.Join(m.MountDir, entry.Name())
		_ = unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH) // usually it is only a folder
		_ = os.Remove(dir)
	}
}

// Start implements Runner.
func (m Machine) Start(spec host.Spec) (Instance, error) {
	instance, err := m.Host.Start(spec)
	return hostInstance{instance}, err
}

type hostInstance struct{ *host.Instance }

func (h hostInstance) Replace(ctx context.Context, release app.Release, bundleDir string, out io.Writer, migrate func() error) (Candidate, error) {
	return h.Instance.Replace(ctx, release, bundleDir, out, migrate)
}

// Mount implements Runner. It takes opts.Dir as a name beneath MountDir.
func (m Machine) Mount(store *volume.Store, log volume.Log, opts volume.MountOptions) (Mount, error) {
	opts.Dir = filepath.Join(m.MountDir, opts.Dir)
	return volume.Mount(store, log, opts)
}
