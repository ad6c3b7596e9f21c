package stack

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/standby"
	"tidewell/internal/store/volume"
)

// Runner is the machine that stacks run on. Its methods are those of host.Host.
type Runner interface {
	standby.Images
	Start(host.Spec) (Instance, error)
	Mount(store *volume.Store, log volume.Log, opts volume.MountOptions) (Mount, error)
	Remove(app.ID) error
}

// What a Runner makes.
type (
	Instance  = epoch.Instance
	Candidate = epoch.Candidate
	Mount     = epoch.Mount
)

// Bundles provides the files of releases.
type Bundles interface {
	Ensure(ctx context.Context, digest string, from []peer.ID) (dir string, err error)
	SizeOfAll(digests []string) int64
}

// Standby keeps second copies of images.
type Standby interface {
	standby.Copies
	PushDraft(context.Context, app.ID, host.Drafted, peer.ID) error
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
	if slices.Contains(spec.Likely, app.Web) { // while the claim is under way
		go volume.AddDevice(cmp.Or(spec.Sealed.Parts[app.Web].DeviceName, string(spec.ID)))
	}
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
