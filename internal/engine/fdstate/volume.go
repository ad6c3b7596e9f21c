package fdstate

import (
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// volumeFile is a file that is open on a FUSE mount.
type volumeFile struct {
	Path   []byte
	Flags  int
	Device uint64
}

// MappedFile is a file on a volume that a rebuild opens by its path, to map it.
type MappedFile struct {
	Path     string
	Writable bool
}

// describeVolumeFile is describeFile for a FUSE mount, which it asks nothing.
func (c *capturer) describeVolumeFile(h held, path string, device uint64, d *description) (err error) {
	if strings.HasSuffix(path, proc.DeletedSuffix) {
		d.Kind, d.Path = kindObject, nil
		d.Index, err = c.saveFUSEObject(h.path(), path, fileID{device, h.info.Number("ino", 10)})
		return err
	}
	file := volumeFile{Path: d.Path, Flags: d.Flags, Device: device}
	st, err := h.cachedStat()
	if err == nil && st.Mode&unix.S_IFMT == unix.S_IFIFO && d.Flags&unix.O_PATH == 0 {
		file.Flags = unix.O_RDWR // a rebuild opens both ends
		err = c.describePipe(h, path, d)
	}
	c.onVolumes = append(c.onVolumes, file)
	return err
}

// cachedStat returns what the kernel knows of the file without asking its file system: enough for its type and identity.
func (h held) cachedStat() (st unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, h.path(), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &st)
	return st, os.NewSyscallError("statx", err)
}

// checkVolumeFiles has the helper find out what /proc does not tell.
func (c *capturer) checkVolumeFiles() error {
	files := slices.Clone(c.onVolumes)
	for _, m := range c.tree.Mapped {
		files = append(files, volumeFile{Path: []byte(m.Path), Flags: map[bool]int{false: unix.O_RDONLY, true: unix.O_RDWR}[m.Writable]})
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
