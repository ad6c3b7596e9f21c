package volume

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A program may remember a file by its device and inode numbers, as SQLite does for its locks. The kernel gives
// a plain FUSE mount whichever device number is free. A fuseblk mount has that of a block device, which it never
// reads. So the volume is mounted on an empty loop device, whose number follows from a name.
const (
	loopControl = "/dev/loop-control"
	// The upper half of the loop devices' numbers, which nothing else gets to.
	firstLoop, loopCount = 1 << 19, 1 << 19
	// loopPatience is how long the volume's last mount may take to let go of the device.
	loopPatience = 300 * time.Millisecond
	// removalPatience is longer because a removal always ends, though on a swamped machine it takes seconds.
	removalPatience = 5 * time.Second
	// loopLinger lets the sandboxes that have the mount end first.
	loopLinger = 2 * time.Second
	// freeLowLoops is how many devices other programs can take meanwhile.
	freeLowLoops = 4
)

// mountConnection mounts a FUSE connection, and returns the name that its device number follows from.
// If it has none, an app that depends on that number sleeps by a clean stop.
func mountConnection(opts MountOptions, options string) (deviceName string, _ error) {
	if name := opts.DeviceName; name != "" {
		err := mountOnOwnDevice(name, opts.Dir, options, opts.DevicePatience)
		if errors.Is(err, unix.EBUSY) && opts.SpareDeviceName != "" {
			name = opts.SpareDeviceName
			err = mountOnOwnDevice(name, opts.Dir, options, 0)
		}
		if err == nil {
			return name, nil
		}
		slog.Warn("a volume's device number will not last", "dir", opts.Dir, "err", err)
	}
	return "", unix.Mount(mountSource(os.Getpid()), opts.Dir, "fuse."+fileSystemType, unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options)
}

// pinMountNamespace keeps the namespace until this process's descriptors close. The end of a fuseblk mount waits
// for its server's answer, so a killed node that took its namespace along first would wait for itself for ever.
var pinMountNamespace = sync.OnceValues(func() (int, error) {
	return unix.Open("/proc/thread-self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
})

func loopNumber(name string) int { return firstLoop + int(crc32.ChecksumIEEE([]byte(name))%loopCount) }

func loopPath(number int) string { return fmt.Sprint("/dev/loop", number) }

// reserveLoop keeps other programs off a device until release, and for as long as it is mounted. To the kernel a device
// without a file is free, so it gets an empty one, which goes with its last user. If that fails, a wake may get the spare.
func reserveLoop(number int) (release func()) {
	device, err := unix.Open(loopPath(number), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	if empty, err := unix.MemfdCreate(fileSystemType, unix.MFD_CLOEXEC); err == nil {
		_ = unix.IoctlLoopConfigure(device, &unix.LoopConfig{Fd: uint32(empty), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}) // or it has one
		unix.Close(empty)
	}
	return func() { unix.Close(device) }
}

// lingerOn reserves a device for loopLinger, and then removes it unless it is in use.
func lingerOn(number int) {
	release := reserveLoop(number)
	time.AfterFunc(loopLinger, func() {
		release()
		_ = controlLoop(unix.LOOP_CTL_REMOVE, number)
	})
}

// AddDevice spares a mount with that DeviceName the making of its device, which takes longer than all the rest. It takes no device from anybody.
// One that is not mounted in time, as after a refused claim, is removed again.
func AddDevice(name string) {
	if number := loopNumber(name); controlLoop(unix.LOOP_CTL_ADD, number) == nil { // or the mount tries again
		lingerOn(number)
	}
}

func mountOnOwnDevice(name, dir, options string, busyPatience time.Duration) error {
	if _, err := pinMountNamespace(); err != nil {
		return fmt.Errorf("open the mount namespace: %w", err)
	}
	number := loopNumber(name)
	began := time.Now()
	for deadline := began.Add(loopPatience); ; time.Sleep(2 * time.Millisecond) {
		if err := controlLoop(unix.LOOP_CTL_ADD, number); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("add loop device %d: %w", number, err)
		}
		release := reserveLoop(number)
		err := mountExclusively(loopPath(number), dir, options)
		if release(); err == nil {
			return nil
		}
		if isBeingRemoved(number, err) && time.Since(began) < removalPatience || errors.Is(err, unix.EBUSY) && time.Since(began) < busyPatience {
			deadline = time.Now().Add(loopPatience)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("mount on loop device %d: %w", number, err)
		}
	}
}

// isBeingRemoved interprets a failed mount. A device that the kernel lists, but /dev does not, is
// not worth a long wait: some containers have only the devices that were there at their start.
func isBeingRemoved(number int, mountErr error) bool {
	return errors.Is(mountErr, unix.ENXIO) ||
		errors.Is(mountErr, unix.ENOENT) && unix.Access(fmt.Sprint("/sys/block/loop", number), unix.F_OK) != nil
}

// mountExclusively fails if the device is mounted already. The mount call would show that mount's files.
func mountExclusively(device, dir, options string) error {
	config, err := unix.Fsopen("fuseblk", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(config)
	for option := range strings.SplitSeq(options+",source="+device+",subtype="+mountSource(os.Getpid()), ",") {
		if key, value, hasValue := strings.Cut(option, "="); hasValue {
			err = errors.Join(err, unix.FsconfigSetString(config, key, value))
		} else {
			err = errors.Join(err, unix.FsconfigSetFlag(config, key))
		}
	}
	if err != nil {
		return err
	}
	const createExclusively = 8 // FSCONFIG_CMD_CREATE_EXCL
	if _, _, errno := unix.Syscall6(unix.SYS_FSCONFIG, uintptr(config), createExclusively, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	mount, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return err
	}
	defer unix.Close(mount)
	return unix.MoveMount(mount, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

func controlLoop(request uint, number int) error {
	control, err := unix.Open(loopControl, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", loopControl, err)
	}
	defer unix.Close(control)
	return unix.IoctlSetInt(control, request, number)
}

// removeIdleDevices removes the loop devices that no volume is mounted on. The kernel refuses the others.
func removeIdleDevices() {
	devices, _ := os.ReadDir("/sys/block") // what stays is used again, or removed next time
	for _, device := range devices {
		if number, err := strconv.Atoi(strings.TrimPrefix(device.Name(), "loop")); err == nil && number >= firstLoop {
			_ = controlLoop(unix.LOOP_CTL_REMOVE, number)
		}
	}
}

// offerLowDevices keeps other programs off a volume's device in the instants when it is not reserved. The kernel hands out the lowest.
func offerLowDevices() {
	for _, number := range missingLowDevices("/sys/block") {
		_ = controlLoop(unix.LOOP_CTL_ADD, number) // at worst a wake gets the spare
	}
}

func missingLowDevices(blockDir string) (missing []int) {
	for number, free := 0, 0; free < freeLowLoops; number++ {
		device := fmt.Sprint(blockDir, "/loop", number)
		if unix.Access(device+"/loop", unix.F_OK) == nil { // it has a file
			continue
		}
		if free++; unix.Access(device, unix.F_OK) != nil {
			missing = append(missing, number)
		}
	}
	return missing
}
