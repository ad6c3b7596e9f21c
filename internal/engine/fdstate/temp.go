package fdstate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// tempFolders are saved if they are in memory, since they then end with the tree.
var tempFolders = []string{"/tmp", "/dev/shm"}

// entryOverheadBytes is charged for each name, which bounds how many there can be.
const entryOverheadBytes = 2048

// tempDevices returns those of tempFolders that are in memory, by device.
func (c *capturer) tempDevices() map[uint64]string {
	folders := map[uint64]string{}
	for _, m := range c.mounts {
		if m.FSType == "tmpfs" && slices.Contains(tempFolders, m.Mountpoint) {
			folders[proc.Device(m)] = m.Mountpoint
		}
	}
	return folders
}

func (c *capturer) isTempDevice(dev uint64) bool { return c.tempDevices()[dev] != "" }

func (c *capturer) saveTemp() error {
	mounted := map[string]bool{}
	for _, m := range c.mounts {
		mounted[m.Mountpoint] = true
	}
	for _, folder := range tempFolders {
		var st unix.Stat_t
		if !mounted[folder] || unix.Stat(proc.Path(c.anyPID(), "root")+folder, &st) != nil || !c.isTempDevice(st.Dev) {
			continue
		}
		root, err := os.OpenRoot(proc.Path(c.anyPID(), "root") + folder)
		if err == nil {
			err = c.saveTempFolder(root, folder, mounted)
			root.Close()
		}
		if err != nil {
			return fmt.Errorf("save %s: %w", folder, err)
		}
	}
	return nil
}

func (c *capturer) saveTempFolder(dir *os.Root, folder string, mounted map[string]bool) error {
	f, err := dir.Open(".")
	if err != nil {
		return err
	}
	names, err := f.Readdirnames(-1)
	err = cmp.Or(err, checkAttributes(f, folder))
	f.Close()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		full := path.Join(folder, name)
		if mounted[full] {
			continue
		}
		if len(full) >= unix.PathMax {
			return unsupported("a path of more than %d bytes in %.40s", unix.PathMax, full)
		}
		info, err := dir.Lstat(name)
		if err == nil {
			err = c.saveTempEntry(dir, full, info)
		}
		if err == nil && info.IsDir() {
			var sub *os.Root
			if sub, err = dir.OpenRoot(name); err == nil {
				err = c.saveTempFolder(sub, full, mounted)
				sub.Close()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *capturer) saveTempEntry(dir *os.Root, full string, info fs.FileInfo) (err error) {
	st := info.Sys().(*syscall.Stat_t)
	if int(st.Uid) != c.tree.UID {
		return nil // the sandbox put it there, and will again
	}
	if unix.NsecToTimespec(st.Mtim.Nano()).Sec != st.Mtim.Sec || unix.NsecToTimespec(st.Atim.Nano()).Sec != st.Atim.Sec {
		return unsupported("the times of %s, which are centuries away", full)
	}
	entry := tempEntry{Path: []byte(full), Mode: st.Mode, ModifiedNanos: info.ModTime().UnixNano()}
	if info.IsDir() && c.isMountedElsewhere(full, st.Dev) {
		c.state.TempMounted = append(c.state.TempMounted, entry)
		return nil
	}
	id := fileID{st.Dev, st.Ino}
	earlier, linked := c.tempPaths[id]
	switch {
	case info.Mode()&fs.ModeSymlink != 0:
		var target string
		target, err = dir.Readlink(info.Name())
		entry.Target = []byte(target)
	case linked:
		entry.Target = []byte(earlier)
	case info.Mode().IsRegular():
		entry.Content, err = c.readTempFile(dir, full, info)
	}
	if err != nil {
		return err
	}
	if !linked {
		c.tempPaths[id] = full
	}
	if accessed := st.Atim.Nano(); accessed != entry.ModifiedNanos && info.Mode().IsRegular() { // a save itself reads folders and links
		if c.state.TempAccessedNanos == nil {
			c.state.TempAccessedNanos = map[int]int64{}
		}
		c.state.TempAccessedNanos[len(c.state.Temp)] = accessed
	}
	c.state.noteInode(entry, st.Ino)
	c.state.Temp = append(c.state.Temp, entry)
	return c.budget.spend(entryOverheadBytes + len(full))
}

// isMountedElsewhere reports whether the sandbox shows a folder of /tmp at a second path too.
func (c *capturer) isMountedElsewhere(folder string, dev uint64) bool {
	for _, m := range c.mounts {
		if proc.Device(m) == dev && "/tmp"+m.Root == folder {
			return true
		}
	}
	return false
}

func (c *capturer) readTempFile(dir *os.Root, full string, info fs.FileInfo) (content, error) {
	f, err := dir.OpenFile(info.Name(), os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOATIME, 0)
	if err != nil {
		return content{}, err
	}
	defer f.Close()
	if err := checkAttributes(f, full); err != nil {
		return content{}, err
	}
	return readContent(int(f.Fd()), info.Size(), &c.budget)
}

func checkAttributes(f *os.File, full string) error {
	attributes := make([]byte, 256)
	n, err := unix.Flistxattr(int(f.Fd()), attributes)
	if errors.Is(err, unix.ERANGE) || err == nil && hasUserAttribute(attributes[:n]) {
		return unsupported("the extended attributes of %s", full)
	}
	return nil
}

// hasUserAttribute skips labels that a security module puts on every file.
func hasUserAttribute(list []byte) bool {
	names := bytes.FieldsFunc(list, func(r rune) bool { return r == 0 })
	return slices.ContainsFunc(names, func(name []byte) bool { return !bytes.HasPrefix(name, []byte("security.")) })
}

func (e tempEntry) isSecondName() bool {
	return len(e.Target) > 0 && e.Mode&unix.S_IFMT != unix.S_IFLNK
}

// makeTempEntry lets the owner do anything with the file until Finish, as the program might have when it opened it.
func (p *Plan) makeTempEntry(e tempEntry) {
	s, name, what := &p.shared, cString(e.Path), "restore "+string(e.Path)
	switch format := int(e.Mode & unix.S_IFMT); format {
	case unix.S_IFLNK:
		s.call(what, unix.SYS_SYMLINK, cString(e.Target), name)
	case unix.S_IFDIR:
		s.call(what, unix.SYS_MKDIR, name, 0o700)
	case unix.S_IFREG:
		fd := p.scratch[0]
		s.expect(fd, what, unix.SYS_OPENAT, unix.AT_FDCWD, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o700)
		s.fill(fd, e.Content)
		s.close(fd)
	default:
		s.call(what, unix.SYS_MKNOD, name, format|0o600, 0)
	}
}

// linkTemp adds the second names of sockets, or of all other files.
func (p *Plan) linkTemp(ofSockets bool) {
	for _, e := range p.state.Temp {
		if e.isSecondName() && ofSockets == (e.Mode&unix.S_IFMT == unix.S_IFSOCK) {
			p.shared.call("restore "+string(e.Path), unix.SYS_LINK, cString(e.Target), cString(e.Path))
		}
	}
}

// finishTemp adds times and modes, once the sockets are bound.
func (p *Plan) finishTemp() {
	p.linkTemp(true)
	for i, e := range slices.Backward(slices.Concat(p.state.Temp, p.state.TempMounted)) {
		name, what := cString(e.Path), "restore "+string(e.Path)
		times := [2]unix.Timespec{unix.NsecToTimespec(e.ModifiedNanos), unix.NsecToTimespec(e.ModifiedNanos)}
		if accessed, differs := p.state.TempAccessedNanos[i]; differs {
			times[0] = unix.NsecToTimespec(accessed)
		}
		p.shared.call(what, unix.SYS_UTIMENSAT, unix.AT_FDCWD, name, cStruct(times), unix.AT_SYMLINK_NOFOLLOW)
		if e.Mode&unix.S_IFMT != unix.S_IFLNK {
			p.finish.call(what, unix.SYS_CHMOD, name, int(e.Mode&^unix.S_IFMT))
		}
	}
}
