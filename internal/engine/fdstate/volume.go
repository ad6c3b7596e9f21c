package fdstate

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// volumeFile is a file that is open on a FUSE mount.
type volumeFile struct {
	Link   string // in /proc
	Path   []byte
	Flags  int
	Device uint64
}

// MappedFile is a file on a volume that a rebuild opens by its path, to map it.
type MappedFile struct {
	Link, Path string
	Writable   bool
}

// checkVolumeFiles has the helper find out what /proc does not tell.
func (c *capturer) checkVolumeFiles() error {
	files := slices.Clone(c.onVolumes)
	for _, m := range c.tree.Mapped {
		files = append(files, volumeFile{Link: m.Link, Path: []byte(m.Path), Flags: map[bool]int{false: unix.O_RDONLY, true: unix.O_RDWR}[m.Writable]})
	}
	if _, plain := c.claimer.(dropDeleted); plain || len(files) == 0 {
		return nil
	}
	if _, err := askHelper(helperRequest{PID: c.anyPID(), UID: c.tree.UID, Examine: files}); err != nil {
		return err
	}
	return c.pinDevices()
}

// examine refuses the files that a rebuild could not open as they are. It runs only in the helper.
func examine(pid, uid int, files []volumeFile) error {
	for _, f := range files {
		if info, err := os.Stat(f.Link); err != nil {
			return err
		} else if info.Mode()&os.ModeNamedPipe != 0 {
			return unsupported("the named pipe %s, which is outside /tmp and /dev/shm", f.Path)
		}
	}
	if err := enterSandbox(pid, uid); err != nil {
		return err
	}
	for _, f := range files {
		access := map[int]uint32{unix.O_RDONLY: unix.R_OK, unix.O_WRONLY: unix.W_OK, unix.O_RDWR: unix.R_OK | unix.W_OK}[f.Flags&unix.O_ACCMODE]
		if f.Flags&unix.O_PATH != 0 {
			access = unix.F_OK
		}
		if !tenantMay(string(f.Path), access) {
			return unsupported("%s, which is open or mapped in a way that its permissions no longer allow", f.Path)
		}
	}
	return nil
}
