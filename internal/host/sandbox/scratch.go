package sandbox

import (
	"errors"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// TempBytes is the size of a temporary folder.
const TempBytes = 1 << 30

// mountScratch gives /tmp an even device number and /dev/shm an odd one. Both count their inodes from 1, so if
// a wake gave one the number that the other had, a program would take one file for another. Neither gets a shunned number.
func (r *root) mountScratch(shunned []uint64) error {
	for byParity := map[uint32]string{0: TempDir, 1: "/dev/shm"}; len(byParity) > 0; {
		mount, err := newScratch(TempBytes)
		if err != nil {
			return err
		}
		defer unix.Close(mount) // no sooner, or Linux would offer its number again
		var st unix.Stat_t
		if err := unix.Fstat(mount, &st); err != nil {
			return err
		}
		if parity := unix.Minor(st.Dev) % 2; byParity[parity] != "" && !slices.Contains(shunned, st.Dev) {
			if err := r.attach(mount, byParity[parity]); err != nil {
				return err
			}
			delete(byParity, parity)
		}
	}
	return nil
}

// newScratch returns a bounded tmpfs that is attached nowhere yet. Its pages also count as the cell's memory.
func newScratch(sizeBytes int64) (int, error) {
	config, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(config)
	for option, value := range map[string]string{"source": "tmpfs", "mode": "1777", "size": strconv.FormatInt(sizeBytes, 10), "nr_inodes": "65536"} {
		err = errors.Join(err, unix.FsconfigSetString(config, option, value))
	}
	if err := errors.Join(err, unix.FsconfigCreate(config)); err != nil {
		return -1, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
}

// AttachMemory shows an empty tmpfs at path. That lasts until the cell has ended, and the folder that it returns is closed.
func (c *Cell) AttachMemory(path string, sizeBytes int64) (*os.File, error) {
	mount, err := newScratch(sizeBytes)
	if err != nil {
		return nil, err
	}
	if err := c.attach(path, func() (int, error) { return unix.FcntlInt(uintptr(mount), unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, errors.Join(err, unix.Close(mount))
	}
	return os.NewFile(uintptr(mount), path), nil
}

// TempUsedBytes returns what the files in TempDir hold, whoever is charged for them.
func (c *Cell) TempUsedBytes() (int64, error) {
	var space unix.Statfs_t
	err := unix.Statfs(proc.Path(c.Init.PID(), "root"+TempDir), &space)
	return int64(space.Blocks-space.Bfree) * space.Bsize, err
}

// Borrow shows at path the folder that the lender has there, without the mounts within it. That lasts
// when the lender has ended. If it has ended already, the error is stub.ErrGone.
func (c *Cell) Borrow(lender *Cell, path string) error {
	namespace, err := lender.openMounts()
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		return stub.ErrGone
	} else if err != nil {
		return err
	}
	defer namespace.Close()
	return c.attach(path, func() (int, error) { return cloneIn(namespace, unix.AT_FDCWD, path) })
}
