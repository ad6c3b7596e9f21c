package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	fileSystemType  = "tidewell"
	maxRequestBytes = 256 << 10 // each thread that waits for a request holds a buffer this long
	maxBackground   = 16        // read-ahead and write-back requests at once
)

// ErrAborted is what Flush returns after Abort.
var ErrAborted = errors.New("volume was unmounted")

// ErrReplicaFailed marks a loss that is the fault of this node's Store, so that another node may do better.
var ErrReplicaFailed = errors.New("this node's replica failed")

// Log replicates batches.
type Log interface {
	// Append proposes a batch after all earlier ones, without blocking or changing it. The channel
	// yields nil once the batch is on a quorum's disks and applied to the mounted Store. An error is final.
	Append(batch []byte) (done <-chan error)
}

// MountOptions configures Mount.
type MountOptions struct {
	Dir string // the mount point, made if missing, and removed by Abort
	UID int    // user and group that own every file
	// Unlisted is a name that listings of the root leave out, so that no walk of the volume meets it.
	Unlisted string
	// Veils may be nil.
	Veils *Posts[Veil]
	// DeviceName, if not empty, gives the files the same device number as in every mount with that name.
	DeviceName string
	// SpareDeviceName, if not empty, stands in for a DeviceName that another mount on this machine has.
	SpareDeviceName string
	// DevicePatience is how much longer than usual the DeviceName is waited for, when its last mount is known to be ending.
	DevicePatience time.Duration
	QuotaBytes     int64 // zero: no limit, not even DiskFree's
	// Stage, which may be nil, has one while a restore loads.
	Stage *atomic.Pointer[Stage]
	// DiskFree returns the least room that a disk has left which the replicas cannot do without. It may be nil.
	DiskFree func() int64
	// OwnDiskFree, if set, returns this node's, which may be less. The volume leaves only the last of that.
	OwnDiskFree func() int64
	// OnDiskFull, which may be nil, is told of each change that a disk, and not the quota, had no room for. It must not call the mount.
	OnDiskFull func()
	// Grant may be nil.
	Grant *Grant
	// Overdraft makes this a database's volume; see cache.go.
	Overdraft Overdraft
	// Buffering, which may be nil, is asked about paths from the root.
	Buffering func(path string) Buffering
	// SparedFolder, in such a volume, has files that take nothing from the others' quota.
	SparedFolder string
	// BeforeWrite, which may be nil, must succeed before a write is taken. If it does not, the mount fails.
	BeforeWrite func() error
	// OweFlush, unless nil, hears of a change that must be flushed before the program tells anyone of it. It must not block.
	OweFlush func()
	// StoresBirths, unless nil, gives files times of birth and access. It reports whether the log may hold births yet.
	StoresBirths func() bool
	// Guards, which may be nil, are asked about each change to a file.
	Guards *Posts[Guard]
	// Detours need Guards.
	Detours Detours
	// Churn, which may be nil, is told of each write.
	Churn *Churn
	// OnLoss is told when the mount fails for a reason other than its Log or Abort, before
	// any program is. It may be nil, and must not call the mount.
	OnLoss func(error)
}

// Mounted is a volume that this node may write, for one epoch.
type Mounted struct {
	dir        string
	fs         *fileSystem
	deviceName string
	abort      sync.Once
	sweeping   sync.Mutex // held by RemoveDeadSockets
}

// Mount serves store at opts.Dir. Call it once every batch of earlier epochs is
// applied. It appends nothing to log until a program changes something.
func Mount(store *Store, log Log, opts MountOptions) (*Mounted, error) {
	store.Warm()
	m, err := mount(store, log, opts)
	if err != nil {
		return nil, fmt.Errorf("mount volume at %s: %w", opts.Dir, err)
	}
	return m, nil
}

func mount(store *Store, log Log, opts MountOptions) (*Mounted, error) {
	dir, err := filepath.Abs(opts.Dir)
	if err != nil {
		return nil, err
	}
	opts.Dir = dir
	fs, err := newFileSystem(store, log, opts)
	if err != nil {
		return nil, err
	}
	if _, err := runningHelper(); err != nil { // it removes the mount if the node dies
		return nil, err
	}
	for unmount(dir) == nil {
		slog.Info("removed a volume mount left by an earlier run", "dir", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The library would open the device without O_CLOEXEC. A child that inherited
	// it would keep the connection, and all who wait on it, after the node's death.
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse (is the fuse module loaded?): %w", err)
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=0,allow_other,default_permissions,max_read=%d",
		device, unix.S_IFDIR, maxRequestBytes)
	deviceName, err := mountConnection(opts, data)
	if err != nil {
		return nil, errors.Join(err, unix.Close(device))
	}
	fs.server, err = fuse.NewServer(fs.guarded(), fmt.Sprintf("/dev/fd/%d", device), &fuse.MountOptions{
		MaxWrite: maxRequestBytes, MaxBackground: maxBackground,
		ExtraCapabilities: fs.cacheCapabilities(), ExplicitDataCacheControl: true, EnableSymlinkCaching: true,
		DisableXAttrs: true, DisableReadDirPlus: true, DisableSplice: true,
		Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		PanicHandler: func(cause any) fuse.Status {
			slog.Error("volume request panicked", "dir", dir, "cause", cause)
			fs.lose(fmt.Errorf("serve request: %v", cause))
			return fuse.EIO
		},
	})
	if err != nil {
		return nil, errors.Join(err, unmount(dir))
	}
	var fetches []fetch
	fs.learner, fetches = newLearner(fs.hints, fs.buffering)
	fs.startCache()
	go fs.server.Serve()
	if fs.keepsTimes() {
		go fs.watchIdleFiles()
	}
	m := &Mounted{dir: dir, fs: fs, deviceName: deviceName}
	m.fetch(fetches)
	return m, nil
}

func mountSource(nodePID int) string { return fmt.Sprintf("%s-%d", fileSystemType, nodePID) }

// unmount cuts the connection, which fails every request on it in every
// namespace, and takes the mount away even though it is in use.
func unmount(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH) }

// Dir returns the mount point.
func (m *Mounted) Dir() string { return m.dir }

// DeviceName returns the name that gives a later mount the same device number, or "" if none does.
func (m *Mounted) DeviceName() string { return m.deviceName }

// SetQuota changes the limit.
func (m *Mounted) SetQuota(bytes int64) {
	m.fs.mu.Lock()
	m.fs.quotaBytes = bytes
	steered := m.fs.steerWrites()
	m.fs.mu.Unlock()
	steered()
}

// Flush returns once all that was written before the call is committed, dirty
// pages and shared mappings included. After an error the programs' memory may be
// ahead of the volume, so no image of them may be sealed.
func (m *Mounted) Flush(ctx context.Context) error {
	done := make(chan error, 1)
	go func() { done <- m.fs.flush() }()
	select {
	case <-ctx.Done():
		return fmt.Errorf("flush volume: %w", ctx.Err())
	case err := <-done:
		if err != nil {
			return fmt.Errorf("flush volume: %w", err)
		}
		return nil
	}
}

// NoteSync says that a program syncs the whole volume, and so may then rename any file as one that it has synced.
func (m *Mounted) NoteSync() {
	m.fs.mu.Lock()
	defer m.fs.mu.Unlock()
	for _, n := range m.fs.nodes {
		n.stored = true
	}
}

// Cut calls between, which must not block, once every write so far is in the log's queue, and before any later one is.
func (m *Mounted) Cut(between func()) {
	m.fs.mu.Lock()
	defer m.fs.mu.Unlock()
	m.fs.send()
	between()
}

func (f *fileSystem) flush() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.store.setHints(maps.Clone(f.learner.after))
	// The kernel does not say which files are dirty, and syncfs does not wait on FUSE.
	if files := f.cachedFiles(); len(files) > 0 && f.failure() == nil {
		f.mu.Unlock()
		err = askHelper(helperRequest{Dir: f.opts.Dir, Sync: files})
		f.mu.Lock()
	}
	return cmp.Or(f.commitAll(), err)
}

// Abort fails every waiting and later call, drops what is not committed, and
// removes the mount and its folder. It is also the normal end of a mount, after Flush.
func (m *Mounted) Abort() {
	m.abort.Do(func() {
		m.fs.fail(ErrAborted)
		if m.deviceName != "" {
			lingerOn(loopNumber(m.deviceName))
			go offerLowDevices()
		}
		if err := errors.Join(unmount(m.dir), os.Remove(m.dir)); err != nil {
			slog.Warn("unmount volume", "dir", m.dir, "err", err)
		}
		m.fs.store.cool()
		if m.deviceName != "" {
			time.AfterFunc(loopLinger, removeIdleDevices)
		}
	})
}
