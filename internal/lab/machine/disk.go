package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Disk is an ext4 file system on a loop device of its own, which can be slow and lose power.
type Disk struct {
	dir      string
	number   int
	device   *os.File
	throttle *Throttle
}

// NewDisk makes a sparse file, and mounts it at dir. On a tmpfs no other work disturbs it.
func NewDisk(file, dir string, bytes int64) (*Disk, error) {
	d := &Disk{dir: dir}
	if err := d.plug(file, bytes); err != nil {
		return nil, fmt.Errorf("make a disk on a loop device: %w", errors.Join(err, d.Close()))
	}
	return d, nil
}

func (d *Disk) plug(path string, bytes int64) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(file.Truncate(bytes), d.attach(file)); err != nil {
		return err
	}
	// Nothing is left for the kernel to clear in the background.
	format := exec.Command("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-E", "lazy_itable_init=0,lazy_journal_init=1", d.device.Name())
	if output, err := format.CombinedOutput(); err != nil {
		return fmt.Errorf("mkfs.ext4, of e2fsprogs: %w: %s", err, output)
	}
	if err := d.mount(); err != nil {
		return err
	}
	d.throttle, _ = OwnThrottle(d.dir) // Cap reports its lack
	return os.Remove(filepath.Join(d.dir, "lost+found"))
}

// attach uses a new device, with a number that other programs do not reach: a cap
// lasts as long as its device, even if this process is killed.
func (d *Disk) attach(file *os.File) (err error) {
	const first, count = 1000, 1000
	for d.number = first; d.number < first+count; d.number++ {
		_ = controlLoop(unix.LOOP_CTL_REMOVE, d.number) // fails if it is in use
		if err = controlLoop(unix.LOOP_CTL_ADD, d.number); errors.Is(err, unix.EEXIST) {
			continue
		} else if err != nil {
			return err
		}
		var device *os.File
		if device, err = os.OpenFile(fmt.Sprint("/dev/loop", d.number), os.O_RDWR, 0); err != nil {
			_ = controlLoop(unix.LOOP_CTL_REMOVE, d.number)
			continue // another run has taken it meanwhile
		}
		config := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
			d.device = device
			return nil
		}
		_ = device.Close()
	}
	return err
}

func controlLoop(request uint, number int) error {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer control.Close()
	return unix.IoctlSetInt(int(control.Fd()), request, number)
}

func (d *Disk) mount() error {
	if err := os.MkdirAll(d.dir, 0o755); err != nil {
		return err
	}
	return os.NewSyscallError("mount", unix.Mount(d.device.Name(), d.dir, "ext4", 0, "discard"))
}

// unmount returns once nothing uses the file system.
func (d *Disk) unmount() error {
	_ = unix.Unmount(d.dir, unix.MNT_DETACH) // the wait below shows a failure
	_ = os.Remove(d.dir)                     // this detaches its copies in other mount namespaces
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		alone, err := os.OpenFile(d.device.Name(), os.O_RDONLY|unix.O_EXCL, 0)
		if err == nil {
			return alone.Close()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("unmount %s: %w", d.dir, err)
		}
	}
}

// Cap limits this process's cgroup, as Throttle.Cap does.
func (d *Disk) Cap(bytesPerSecond, iops int) error {
	if d.throttle == nil {
		return errors.New("cap a disk: its cgroup or its device was not found")
	}
	if err := d.throttle.Cap(bytesPerSecond, iops); err != nil {
		return fmt.Errorf("cap a disk, which needs cgroup v1's blkio or v2's io controller: %w", err)
	}
	return nil
}

// CutPower lets nothing more reach the disk, from the page cache or the journal. All use of it fails until Remount.
func (d *Disk) CutPower() error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return os.NewSyscallError("shut the file system down", unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush))
}

// Remount waits until the disk's files are closed, and recovers it as a boot would.
func (d *Disk) Remount() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return d.mount()
}

// Close removes the device, and leaves the file.
func (d *Disk) Close() error {
	if d.device == nil {
		return nil
	}
	_ = d.Cap(0, 0)
	err := errors.Join(d.unmount(), d.device.Close())
	_ = controlLoop(unix.LOOP_CTL_REMOVE, d.number) // or else the next run will
	return err
}
