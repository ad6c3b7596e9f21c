package fdstate

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const maxMemfdNameBytes = 249

// saveMappings finds the object behind each mapping of a file without a name.
func (c *capturer) saveMappings() error {
	fuse := proc.FUSEDevices(c.mounts)
	for _, p := range c.tree.Procs {
		for i := range p.Maps {
			m := &p.Maps[i]
			link := proc.MappedFile(p.PID, m.Start, m.End)
			var err error
			switch {
			case strings.HasPrefix(m.Path, "/SYSV"):
				m.Object = -1
			case fuse[m.Dev]:
				m.Object, err = c.saveFUSEObject(link, m.Path, fileID{m.Dev, m.Inode})
			default:
				m.Object, err = c.saveObject(link, m.Path)
			}
			if err != nil {
				return err
			}
			if m.Object >= 0 && c.state.Objects[m.Object].Seals&unix.F_SEAL_FUTURE_WRITE != 0 {
				return unsupported("%s, mapped and sealed against future writes", m.Path)
			}
		}
	}
	return nil
}

// saveObject saves the nameless file that a link in /proc leads to, once.
func (c *capturer) saveObject(link, name string) (int, error) {
	var st unix.Stat_t
	if err := unix.Stat(link, &st); err != nil {
		return 0, fmt.Errorf("stat %s: %w", name, err)
	}
	return c.addObject(idOf(&st), func() (object, error) {
		c.state.Modes[len(c.state.Objects)] = int(st.Mode &^ unix.S_IFMT)
		return readObject(link, name, &c.budget)
	})
}

// saveFUSEObject is saveObject for a file that only the helper may touch. It comes back on its volume,
// where it can still get a name, and grows on disk and not in memory.
func (c *capturer) saveFUSEObject(link, name string, id fileID) (int, error) {
	return c.addObject(id, func() (object, error) {
		if _, drop := c.claimer.(dropDeleted); drop {
			return object{Name: objectName(name)}, nil
		}
		reply, err := askHelper(helperRequest{Link: link, Name: []byte(name), Budget: c.budget})
		c.budget = reply.Budget
		root := c.volumeRoot(id.dev)
		c.state.Linkable[len(c.state.Objects)] = linkable{Folder: root, Mode: reply.Mode}
		if reply.IsReserved {
			c.state.Reserved = append(c.state.Reserved, len(c.state.Objects))
		}
		c.onVolumes = append(c.onVolumes, volumeFile{Path: root, Flags: unix.O_WRONLY, Device: id.dev})
		return reply.Object, err
	})
}

func (c *capturer) volumeRoot(device uint64) []byte {
	for _, m := range c.mounts {
		if proc.Device(m) == device {
			return []byte(m.Mountpoint)
		}
	}
	return nil
}

func (c *capturer) addObject(id fileID, read func() (object, error)) (int, error) {
	if index, ok := c.objects[id]; ok {
		return index, nil
	}
	o, err := read()
	if err != nil {
		return 0, err
	}
	c.objects[id] = len(c.state.Objects)
	c.state.Objects = append(c.state.Objects, o)
	return c.objects[id], nil
}

func objectName(name string) []byte {
	name = strings.TrimSuffix(name, proc.DeletedSuffix)
	name, isMemfd := strings.CutPrefix(name, "/memfd:")
	if !isMemfd {
		name = path.Base(name)
	}
	return []byte(name[:min(len(name), maxMemfdNameBytes)])
}

func readObject(link, name string, b *budget) (object, error) {
	o := object{Name: objectName(name)}
	fd, err := unix.Open(link, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return o, fmt.Errorf("open %s: %w", name, err)
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return o, fmt.Errorf("stat %s: %w", name, err)
	}
	switch {
	case st.Mode&unix.S_IFMT != unix.S_IFREG:
		return o, unsupported("%s, which is open but has no path in the sandbox", name)
	case st.Nlink > 0 && !strings.HasPrefix(name, "/memfd:"):
		// A copy would no longer be the file that the other name leads to.
		return o, unsupported("%s, which is open and lives on under another name", name)
	}
	if o.Seals, err = unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0); err != nil {
		o.Seals = unix.F_SEAL_SEAL // its file system has no seals
	}
	if o.Content, err = readContent(fd, st.Size, b); err != nil {
		return o, fmt.Errorf("save %s: %w", name, err)
	}
	return o, nil
}

// openObjects makes each object a memfd, unless it belongs on a volume or may yet get a name.
func (p *Plan) openObjects() {
	for i, o := range p.state.Objects {
		unnamed, mayLink := p.state.Linkable[i]
		fd := p.stage(func(at int) {
			if mayLink {
				p.shared.expect(at, "make temporary file", unix.SYS_OPEN, cString(unnamed.Folder), unix.O_TMPFILE|unix.O_RDWR, 0o600)
				p.shared.needs(unnamed.Folder)
			} else {
				p.shared.expect(at, "make memfd", unix.SYS_MEMFD_CREATE, cString(o.Name), unix.MFD_ALLOW_SEALING|unix.MFD_EXEC)
			}
		})
		if slices.Contains(p.state.Reserved, i) {
			p.shared.call("reserve a temporary file's room", unix.SYS_FALLOCATE, fd, 0, 0, int(o.Content.SizeBytes))
		}
		p.shared.fill(fd, o.Content)
		if mayLink {
			p.finish.call("set a temporary file's mode", unix.SYS_FCHMOD, fd, unnamed.Mode)
			continue
		}
		// F_SEAL_EXEC on an executable file would add the seals against writing. Until Finish the owner may open it again.
		mode := p.state.modeOf(i)
		p.shared.call("set a memfd's mode", unix.SYS_FCHMOD, fd, mode|0o600)
		p.finish.call("set a memfd's mode", unix.SYS_FCHMOD, fd, mode)
		if o.Seals != 0 {
			p.shared.call("seal memfd", unix.SYS_FCNTL, fd, unix.F_ADD_SEALS, o.Seals)
		}
	}
}

// modeOf returns an object's permissions, which older images tell only through its seals.
func (s *State) modeOf(object int) int {
	if mode, saved := s.Modes[object]; saved {
		return mode
	} else if s.Objects[object].Seals&(unix.F_SEAL_EXEC|unix.F_SEAL_WRITE) == unix.F_SEAL_EXEC {
		return 0o666
	}
	return 0o777
}
