package fdstate

import (
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// volumeFile is a file that is open on a FUSE mount.
type volumeFile struct {
	Link   string // in /proc
	Path   []byte
	Flags  int
	Device uint64
}

// checkVolumeFiles has the helper find out what /proc does not tell.
func (c *capturer) checkVolumeFiles() error {
	if _, plain := c.claimer.(dropDeleted); plain || len(c.onVolumes) == 0 {
		return nil
	}
	reply, err := askHelper(helperRequest{PID: c.anyPID(), UID: c.tree.UID, Examine: c.onVolumes})
	c.state.Databases = reply.Databases
	return err
}

// examine refuses the files that a rebuild could not open as they are, and lists the databases. It runs only in the helper.
func examine(pid, uid int, files []volumeFile) (databases []database, err error) {
	for _, f := range files {
		info, err := os.Stat(f.Link)
		switch {
		case err != nil:
			return nil, err
		case info.Mode()&os.ModeNamedPipe != 0:
			return nil, unsupported("the named pipe %s, which is outside /tmp and /dev/shm", f.Path)
		case !info.Mode().IsRegular() || !isDatabase(f.Link, f.Flags):
		case unix.Major(f.Device) == 0: // the kernel chose it, and will choose anew
			return nil, unsupported("the SQLite database %s, whose volume has no device number of its own", f.Path)
		default:
			databases = append(databases, database{Path: f.Path, Device: f.Device})
		}
	}
	if err := enterSandbox(pid, uid); err != nil {
		return nil, err
	}
	for _, f := range files {
		access := map[int]uint32{unix.O_RDONLY: unix.R_OK, unix.O_WRONLY: unix.W_OK, unix.O_RDWR: unix.R_OK | unix.W_OK}[f.Flags&unix.O_ACCMODE]
		if f.Flags&unix.O_PATH != 0 {
			access = unix.F_OK
		}
		if !tenantMay(string(f.Path), access) {
			return nil, unsupported("%s, which is open in a way that its permissions no longer allow", f.Path)
		}
	}
	return databases, nil
}

// isDatabase reports whether a regular file is an SQLite database that may be written. SQLite keeps the locks
// of a process's connections in a table by device and inode number. If either changed, two could write at once.
func isDatabase(link string, flags int) bool {
	const magic = "SQLite format 3\x00"
	if flags&unix.O_ACCMODE != unix.O_RDWR {
		return false
	}
	file, err := os.OpenFile(link, os.O_RDONLY|unix.O_NOATIME, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	head := make([]byte, len(magic))
	_, err = io.ReadFull(file, head)
	return err == nil && string(head) == magic
}

// CheckDevices fails if an open database is on another device than it was. Call it once the volumes are in the sandbox.
func (s *State) CheckDevices(initPID int) error {
	if len(s.Databases) == 0 {
		return nil
	}
	mounts, err := proc.Mounts(initPID)
	if err != nil {
		return err
	}
	devices := proc.FUSEDevices(mounts)
	if i := slices.IndexFunc(s.Databases, func(d database) bool { return !devices[d.Device] }); i >= 0 {
		return fmt.Errorf("the volume of %s could not get its device number back", s.Databases[i].Path)
	}
	return nil
}
