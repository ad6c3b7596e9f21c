package volume

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The node of a container dies with its helper, and is the last user of its mount namespace.
func init() {
	reexec.Register("killed-container", func() {
		store, err := Open(os.Args[1], Options{})
		if err == nil {
			_, err = Mount(store, &testLog{store: store}, MountOptions{Dir: os.Args[2], UID: testUID, DeviceName: os.Args[2]})
		}
		if err != nil {
			panic(err)
		}
		lists, _ := filepath.Glob("/proc/self/task/*/children")
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				pid, _ := strconv.Atoi(child)
				_ = unix.Kill(pid, unix.SIGKILL)
				_, _ = unix.Wait4(pid, nil, 0, nil)
			}
		}
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	})
}

func TestADeviceThatNoMountTakesIsRemoved(t *testing.T) {
	t.Parallel()
	name := t.TempDir()
	AddDevice(name)
	require.Eventually(t, func() bool {
		return unix.Access("/sys/block/loop"+strconv.Itoa(loopNumber(name)), unix.F_OK) != nil
	}, patience, poll)
}

func TestANodeThatIsKilledWithItsHelperEnds(t *testing.T) {
	defer removeIdleDevices()
	for range 20 {
		node := reexec.Command("killed-container", t.TempDir(), filepath.Join(t.TempDir(), "mount"))
		node.SysProcAttr.Unshareflags = unix.CLONE_NEWNS
		require.NoError(t, node.Start())
		var ended atomic.Bool
		go func() { _ = node.Wait(); ended.Store(true) }()
		require.Eventually(t, ended.Load, patience, poll, "it waits for its own answer to the unmounting")
		require.Equal(t, "signal: killed", node.ProcessState.String())
	}
}

func TestOnlyADeviceThatIsBeingRemovedIsWaitedForAtLength(t *testing.T) {
	const absent = firstLoop - 1
	require.True(t, isBeingRemoved(absent, unix.ENXIO))
	require.True(t, isBeingRemoved(absent, unix.ENOENT))
	require.False(t, isBeingRemoved(absent, unix.EBUSY))

	name := t.TempDir()
	mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, DeviceName: name})
	require.False(t, isBeingRemoved(loopNumber(name), unix.ENOENT))
}

func TestAVolumeWhoseDeviceIsTakenGetsTheSpare(t *testing.T) {
	opts := MountOptions{UID: testUID, DeviceName: t.TempDir(), SpareDeviceName: t.TempDir()}
	for _, want := range []string{opts.DeviceName, opts.SpareDeviceName, ""} {
		store := openStore(t, t.TempDir(), Options{})
		opts.Dir = filepath.Join(t.TempDir(), "mount")
		mounted, err := Mount(store, &testLog{store: store}, opts)
		require.NoError(t, err)
		t.Cleanup(mounted.Abort)
		require.Equal(t, want, mounted.DeviceName())
	}
}

func TestADeviceWhoseLastMountIsEndingIsWaitedFor(t *testing.T) {
	opts := MountOptions{UID: testUID, DeviceName: t.TempDir(), SpareDeviceName: t.TempDir(), DevicePatience: patience}
	for range 2 {
		store := openStore(t, t.TempDir(), Options{})
		opts.Dir = filepath.Join(t.TempDir(), "mount")
		mounted, err := Mount(store, &testLog{store: store}, opts)
		require.NoError(t, err)
		t.Cleanup(mounted.Abort)
		require.Equal(t, opts.DeviceName, mounted.DeviceName())
		defer time.AfterFunc(3*loopPatience, mounted.Abort).Stop()
	}
}

func TestOtherProgramsAreLeftFreeDevicesBelowTheVolumes(t *testing.T) {
	block := t.TempDir()
	for _, name := range []string{"loop0/loop", "loop1", "loop2/loop", "loop4/loop"} {
		require.NoError(t, os.MkdirAll(filepath.Join(block, name), 0o755))
	}
	require.Equal(t, []int{3, 5, 6}, missingLowDevices(block))
}

func TestNoOtherProgramCanTakeADeviceBetweenTwoMounts(t *testing.T) {
	t.Parallel()
	opts := MountOptions{UID: testUID, DeviceName: t.TempDir(), SpareDeviceName: t.TempDir(), DevicePatience: patience}
	disk, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	defer disk.Close()
	AddDevice(opts.DeviceName)
	for range 3 {
		// On a slow machine the device may have been removed by now.
		if device, err := os.OpenFile(loopPath(loopNumber(opts.DeviceName)), os.O_RDWR, 0); err == nil {
			err := unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(disk.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
			require.NoError(t, device.Close())
			require.ErrorIs(t, err, unix.EBUSY)
		}
		store := openStore(t, t.TempDir(), Options{})
		opts.Dir = filepath.Join(t.TempDir(), "mount")
		mounted, err := Mount(store, &testLog{store: store}, opts)
		require.NoError(t, err)
		mounted.Abort()
		require.Equal(t, opts.DeviceName, mounted.DeviceName())
	}
	require.Eventually(t, func() bool {
		removeIdleDevices() // a child of another test may have had the mount for a while
		return unix.Access("/sys/block/loop"+strconv.Itoa(loopNumber(opts.DeviceName)), unix.F_OK) != nil
	}, patience, poll)
}
