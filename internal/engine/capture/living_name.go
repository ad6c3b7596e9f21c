package capture

import (
	"os"
	"path"
	"syscall"

	"tidewell/internal/engine/proc"
)

const sharedMemoryFolder = "/dev/shm"

// takeLivingName gives a mapping of a deleted name in /dev/shm another that its file has there.
// sem_open maps a semaphore under a passing name, and only then links it to its own.
func (l *layout) takeLivingName(pid int, m *mapping) (err error) {
	if isDeleted, _ := path.Match(sharedMemoryFolder+"/*"+proc.DeletedSuffix, m.name); !isDeleted || l.volumes[m.device] {
		return nil
	}
	if l.sharedNames == nil {
		l.sharedNames, err = namesIn(pid, sharedMemoryFolder)
	}
	if name, lives := l.sharedNames[[2]uint64{m.device, m.inode}]; lives {
		m.name = name
	}
	return err
}

// namesIn lists a mount point of a process by device and inode.
func namesIn(pid int, folder string) (map[[2]uint64]string, error) {
	entries, err := os.ReadDir(proc.Path(pid, "root") + folder)
	names := map[[2]uint64]string{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		st := info.Sys().(*syscall.Stat_t)
		names[[2]uint64{st.Dev, st.Ino}] = path.Join(folder, entry.Name())
	}
	return names, err
}
