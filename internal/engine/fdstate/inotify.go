package fdstate

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const (
	inotifySetNextID = 0x40044900 // INOTIFY_IOC_SETNEXTWD
	maxSearchEntries = 500_000
)

// watchedInode is all that the kernel remembers of a watched path.
type watchedInode struct {
	Dev, Inode uint64
	HandleType int32
	Handle     []byte
}

func (c *capturer) saveInotifyWatches() error {
	var inodes []watchedInode
	var watches []*inotifyWatch
	err := c.eachOfKind(kindInotify, func(_ int, h held, d *description) error {
		lines := h.info.Lines("inotify ")
		d.Notify = make([]inotifyWatch, len(lines))
		for i, line := range lines {
			w, in := &d.Notify[i], watchedInode{}
			if _, err := fmt.Sscanf(line, "wd:%x ino:%x sdev:%x mask:%x", &w.ID, &in.Inode, &in.Dev, &w.Mask); err != nil {
				return fmt.Errorf("parse inotify watch %q: %w", line, err)
			}
			in.Dev = proc.UserDevice(in.Dev)
			in.HandleType, in.Handle = parseHandle(line)
			inodes, watches = append(inodes, in), append(watches, w)
		}
		return h.borrow(func(fd int) (err error) {
			if err := expectEvents(fd, 0); err != nil {
				return err
			}
			d.NextWatchID, err = nextWatchID(fd)
			return err
		})
	})
	if err != nil || len(inodes) == 0 {
		return err
	}
	reply, err := askHelper(helperRequest{PID: c.anyPID(), UID: c.tree.UID, Find: inodes})
	for i, path := range reply.Paths {
		watches[i].Path = path
	}
	return err
}

func expectEvents(fd, bytes int) error {
	unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
	if err == nil && unread != bytes {
		return busy("unread inotify events")
	}
	return err
}

// nextWatchID returns the number of the next watch, which the kernel tells only by giving it out.
// It is given back, and the notice of the watch's end is taken from the empty queue.
func nextWatchID(fd int) (int, error) {
	own, err := unix.MemfdCreate("watched", unix.MFD_CLOEXEC|unix.MFD_NOEXEC_SEAL)
	if err != nil {
		return 0, fmt.Errorf("make a file to watch: %w", err)
	}
	defer unix.Close(own)
	id, err := unix.InotifyAddWatch(fd, fmt.Sprint("/proc/self/fd/", own), unix.IN_MOVE_SELF)
	if errors.Is(err, unix.ENOSPC) {
		return 0, unsupported("as many inotify watches as a user may have")
	} else if err != nil {
		return 0, fmt.Errorf("add an inotify watch: %w", err)
	}
	_, err = unix.InotifyRmWatch(fd, uint32(id))
	if err = cmp.Or(err, unix.IoctlSetInt(fd, inotifySetNextID, id), expectEvents(fd, unix.SizeofInotifyEvent)); err == nil {
		_, err = unix.Read(fd, make([]byte, unix.SizeofInotifyEvent))
	}
	return id, err
}

// parseHandle returns a watch's file handle, which not every file system offers.
func parseHandle(line string) (handleType int32, handle []byte) {
	var text string
	_, rest, _ := strings.Cut(line, "fhandle-type:")
	if _, err := fmt.Sscanf(rest, "%x f_handle:%s", &handleType, &text); err == nil {
		handle, _ = hex.DecodeString(text)
	}
	return handleType, handle
}

// findInodes returns, for each inode, a path by which the tenant can watch it. The kernel
// may name any of a file's hard links, also one that is out of reach. It runs only in the helper.
func findInodes(pid, uid int, inodes []watchedInode) ([][]byte, error) {
	mounts, err := proc.Mounts(pid)
	if err != nil {
		return nil, err
	}
	ownFDs, err := os.OpenRoot("/proc/self/fd")
	if err != nil {
		return nil, err
	}
	if err := enterSandbox(pid, uid); err != nil {
		return nil, err
	}
	paths := make([][]byte, len(inodes))
	missing := map[fileID][]int{}
	for i, in := range inodes {
		for _, m := range mounts {
			if paths[i] == nil && proc.Device(m) == in.Dev {
				paths[i] = pathOfHandle(ownFDs, m, in)
			}
		}
		if id := (fileID{in.Dev, in.Inode}); paths[i] == nil {
			missing[id] = append(missing[id], i)
		}
	}
	for _, m := range mounts {
		searchMount(m, missing, paths)
	}
	if len(missing) > 0 {
		return nil, unsupported("an inotify watch on a file that the program can no longer reach")
	}
	return paths, nil
}

// pathOfHandle asks the kernel for a path through one mount, and returns nil if there is none.
func pathOfHandle(ownFDs *os.Root, m *mountinfo.Info, in watchedInode) []byte {
	dir, err := unix.Open(m.Mountpoint, unix.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(dir)
	fd, err := unix.OpenByHandleAt(dir, unix.NewFileHandle(in.HandleType, in.Handle), unix.O_PATH)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	path, err := ownFDs.Readlink(fmt.Sprint(fd))
	var st unix.Stat_t
	if err != nil || unix.Lstat(path, &st) != nil || idOf(&st) != (fileID{in.Dev, in.Inode}) || !tenantMay(path, unix.R_OK) {
		return nil
	}
	return []byte(path)
}

// searchMount walks what the tenant can reach of one mount, until no inode of its device is missing.
func searchMount(m *mountinfo.Info, missing map[fileID][]int, paths [][]byte) {
	device, left := proc.Device(m), maxSearchEntries
	wanted := slices.DeleteFunc(slices.Collect(maps.Keys(missing)), func(id fileID) bool { return id.dev != device })
	found := 0
	_ = filepath.WalkDir(m.Mountpoint, func(path string, entry fs.DirEntry, _ error) error {
		var st unix.Stat_t
		if left--; left == 0 || found == len(wanted) {
			return fs.SkipAll
		} else if unix.Lstat(path, &st) != nil {
			return nil
		}
		if id := idOf(&st); id.dev == device && missing[id] != nil && tenantMay(path, unix.R_OK) {
			for _, i := range missing[id] {
				paths[i] = []byte(path)
			}
			delete(missing, id)
			found++
		}
		if entry != nil && entry.IsDir() && (st.Dev != device || !tenantMay(path, unix.X_OK)) {
			return fs.SkipDir
		}
		return nil
	})
}

// finishWatches closes the staging descriptors and then adds the inotify watches, so that they report no step of the rebuild.
func (p *Plan) finishWatches() {
	watchers := map[int]*description{}
	for i := range p.state.Descriptions {
		if d := &p.state.Descriptions[i]; d.Kind == kindInotify {
			watchers[p.slots[i]] = d
		}
	}
	fds, from := slices.Sorted(maps.Keys(watchers)), p.base
	for _, fd := range append(fds, p.limit) {
		p.finish.closeRange(from, fd)
		from = fd + 1
	}
	for _, fd := range fds {
		p.finish.addInotifyWatches(fd, watchers[fd])
		p.finish.close(fd)
	}
}

// addInotifyWatches gives each watch its old number.
func (s *script) addInotifyWatches(fd int, d *description) {
	next := 1
	for _, w := range slices.SortedFunc(slices.Values(d.Notify), func(a, b inotifyWatch) int { return cmp.Compare(a.ID, b.ID) }) {
		if w.ID != next {
			s.call("number inotify watch", unix.SYS_IOCTL, fd, inotifySetNextID, w.ID)
		}
		s.expect(w.ID, "watch "+string(w.Path), unix.SYS_INOTIFY_ADD_WATCH, fd, cString(w.Path), int(w.Mask|unix.IN_DONT_FOLLOW))
		s.needs(w.Path)
		next = w.ID + 1
	}
	if d.NextWatchID > next {
		s.call("number inotify watch", unix.SYS_IOCTL, fd, inotifySetNextID, d.NextWatchID)
	}
}
