package sandbox

import (
	"errors"

	"golang.org/x/sys/unix"
)

// mountScratch gives /tmp an even device number and /dev/shm an odd one. Both count their inodes from 1, so if
// a wake gave one the number that the other had, a program would take one file for another.
func (r *root) mountScratch() error {
	for byParity := map[uint32]string{0: TempDir, 1: "/dev/shm"}; len(byParity) > 0; {
		mount, err := newScratch()
		if err != nil {
			return err
		}
		defer unix.Close(mount) // no sooner, or Linux would offer its number again
		var st unix.Stat_t
		if err := unix.Fstat(mount, &st); err != nil {
			return err
		}
		if parity := unix.Minor(st.Dev) % 2; byParity[parity] != "" {
			if err := r.attach(mount, byParity[parity]); err != nil {
				return err
			}
			delete(byParity, parity)
		}
	}
	return nil
}

// newScratch returns a bounded tmpfs that is attached nowhere yet. Its pages also count as the cell's memory.
func newScratch() (int, error) {
	config, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(config)
	for option, value := range map[string]string{"source": "tmpfs", "mode": "1777", "size": "1g", "nr_inodes": "65536"} {
		err = errors.Join(err, unix.FsconfigSetString(config, option, value))
	}
	if err := errors.Join(err, unix.FsconfigCreate(config)); err != nil {
		return -1, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
}
