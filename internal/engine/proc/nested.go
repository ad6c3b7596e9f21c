package proc

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Where one overlay lies over another, some kernels show a mapping as a file of the lower one: with that one's device, and a
// name that begins at the upper one's layer, such as /bin/sh for /usr/bin/sh. See journal/bugs/fixed/usr-overlay-gets-no-image.md.

// nested has the overlays that lie over another, by device.
var nested = struct {
	sync.Mutex
	byDevice map[uint64]nesting
}{byDevice: map[uint64]nesting{}}

type nesting struct {
	beneath uint64
	notes   int
}

// NoteNested tells a Sight of an overlay that lies over another. Call forget before it is unmounted, since its number is given out again.
func NoteNested(device, beneath uint64) (forget func()) {
	count := func(change int) {
		nested.Lock()
		defer nested.Unlock()
		if notes := nested.byDevice[device].notes + change; notes > 0 {
			nested.byDevice[device] = nesting{beneath, notes}
		} else {
			delete(nested.byDevice, device)
		}
	}
	count(1)
	return sync.OnceFunc(func() { count(-1) })
}

// MayBeMisnamed reports whether a Sight could correct a mapped file for which stat gives that device.
func MayBeMisnamed(device uint64) bool {
	nested.Lock()
	defer nested.Unlock()
	_, isUpper := nested.byDevice[device]
	return len(nested.byDevice) > 0 && !isUpper
}

// Mapped is a file as a line of /proc/pid/maps describes it.
type Mapped struct {
	Device, Inode uint64
	Name          string
}

// Sight gives mapped files the names and numbers that a process itself sees. It is for one look by one goroutine. A nil one changes nothing.
type Sight struct {
	pid     int
	beneath map[uint64]uint64 // by the upper overlay's device
	lower   map[uint64]bool
	mounts  func() []*mountinfo.Info
	found   map[Mapped]Mapped
}

// SightOf returns nil unless overlays are nested.
func SightOf(pid int) *Sight {
	nested.Lock()
	defer nested.Unlock()
	if len(nested.byDevice) == 0 {
		return nil
	}
	s := &Sight{pid: pid, beneath: map[uint64]uint64{}, lower: map[uint64]bool{}, found: map[Mapped]Mapped{}}
	for device, n := range nested.byDevice {
		s.beneath[device], s.lower[n.beneath] = n.beneath, true
	}
	s.mounts = sync.OnceValue(func() []*mountinfo.Info {
		mounts, _ := Mounts(pid) // without them no name is corrected, and a save fails
		return slices.SortedFunc(maps.Values(mounts), func(a, b *mountinfo.Info) int { return cmp.Compare(a.ID, b.ID) })
	})
	return s
}

// Of returns a file that the kernel has described rightly as it is.
func (s *Sight) Of(shown Mapped) Mapped {
	if s == nil || !s.lower[shown.Device] {
		return shown
	}
	seen, known := s.found[shown]
	if !known {
		seen = s.find(shown)
		s.found[shown] = seen
	}
	return seen
}

// How well a path fits a mapped file. One that was replaced or removed can only be told by its name.
const (
	noFit = iota
	hasItsFolder
	hasItsName
	isTheFile
)

func (s *Sight) find(shown Mapped) Mapped {
	root, err := unix.Open(Path(s.pid, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return shown
	}
	defer unix.Close(root)
	name, isDeleted := strings.CutSuffix(shown.Name, DeletedSuffix)
	best, bestFit := shown, noFit
	if s.mayLookAt(name) && !isDeleted {
		if stat, ok := statWithin(root, name); ok && stat.Dev == shown.Device && stat.Ino == shown.Inode {
			return shown // the process has the lower overlay mounted too
		}
	}
	for _, m := range s.mounts() {
		rest, isBelow := below(m.Root, name)
		at := path.Join(m.Mountpoint, rest)
		if s.beneath[Device(m)] != shown.Device || !isBelow || !s.mayLookAt(at) {
			continue
		}
		fit, seen := noFit, Mapped{Device(m), shown.Inode, at + shown.Name[len(name):]}
		if stat, ok := statWithin(root, strings.ReplaceAll(at, `\012`, "\n")); ok && stat.Ino == shown.Inode {
			fit, seen.Device = isTheFile, stat.Dev
		} else if ok && stat.Mode&unix.S_IFMT == unix.S_IFREG {
			if fit = hasItsName; !isDeleted { // a mask has a number of its own
				seen.Inode = stat.Ino
			}
		} else if _, ok := statWithin(root, path.Dir(at)); ok && isDeleted {
			fit = hasItsFolder
		}
		if fit > bestFit {
			best, bestFit = seen, fit
		}
	}
	return best
}

// mayLookAt reports whether the way to a path passes no FUSE mount, whose server the node may be.
func (s *Sight) mayLookAt(name string) bool {
	return !slices.ContainsFunc(s.mounts(), func(m *mountinfo.Info) bool {
		_, isBelow := below(m.Mountpoint, name)
		return isBelow && IsFUSE(m)
	})
}

// below returns what a path adds to a folder's.
func below(dir, name string) (rest string, ok bool) {
	return strings.CutPrefix(name+"/", strings.TrimSuffix(dir, "/")+"/")
}

func statWithin(root int, name string) (stat unix.Stat_t, ok bool) {
	fd, err := unix.Openat2(root, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return stat, false
	}
	defer unix.Close(fd)
	return stat, unix.Fstat(fd, &stat) == nil
}

// NameIn returns the name in a line of /proc/pid/maps, which is empty unless it is a file's.
func (s *Sight) NameIn(line string) string {
	at := strings.IndexByte(line, '/')
	if at < 0 {
		return ""
	} else if s == nil {
		return line[at:]
	}
	var skipped string
	var major, minor uint32
	shown := Mapped{Name: line[at:]}
	_, _ = fmt.Sscanf(line[:at], "%s %s %s %x:%x %d", &skipped, &skipped, &skipped, &major, &minor, &shown.Inode)
	shown.Device = unix.Mkdev(major, minor)
	return s.Of(shown).Name
}
