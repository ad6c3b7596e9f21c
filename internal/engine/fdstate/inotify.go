package fdstate

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io/fs"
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
		return h.borrow(func(fd int) error {
			unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
			if unread > 0 {
				return busy("unread inotify events")
			}
			return err
		})
	})
	if err != nil || len(inodes) == 0 {
		return err
	}
	reply, err := askHelper(helperRequest{PID: c.anyPID(), Find: inodes})
	for i, path := range reply.Paths {
		watches[i].Path = path
	}
	return err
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

// findInodes returns a path in pid's sandbox for each inode. It changes the
// root folder, so it runs only in the helper.
func findInodes(pid int, inodes []watchedInode) ([][]byte, error) {
	mounts, err := proc.Mounts(pid)
	if err != nil {
		return nil, err
	}
	ownFDs, err := os.OpenRoot("/proc/self/fd")
	if err != nil {
		return nil, err
	}
	if err := unix.Chroot(proc.Path(pid, "root")); err != nil {
		return nil, fmt.Errorf("enter sandbox: %w", err)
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
	if len(missing) > 0 {
		searchTree(missing, paths)
	}
	if len(missing) > 0 {
		return nil, unsupported("an inotify watch on a file that has no path in the sandbox")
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
	if err != nil || unix.Lstat(path, &st) != nil || idOf(&st) != (fileID{in.Dev, in.Inode}) {
		return nil
	}
	return []byte(path)
}

// searchTree walks the sandbox until it has met every missing inode.
func searchTree(missing map[fileID][]int, paths [][]byte) {
	left := maxSearchEntries
	_ = filepath.WalkDir("/", func(path string, _ fs.DirEntry, _ error) error {
		if path == "/proc" || path == "/sys" {
			return fs.SkipDir
		}
		var st unix.Stat_t
		if unix.Lstat(path, &st) == nil {
			for _, i := range missing[idOf(&st)] {
				paths[i] = []byte(path)
			}
			delete(missing, idOf(&st))
		}
		if left--; left == 0 || len(missing) == 0 {
			return fs.SkipAll
		}
		return nil
	})
}

// addInotifyWatches gives each watch its old number.
func (s *script) addInotifyWatches(fd int, watches []inotifyWatch) {
	next := 1
	for _, w := range slices.SortedFunc(slices.Values(watches), func(a, b inotifyWatch) int { return cmp.Compare(a.ID, b.ID) }) {
		if w.ID != next {
			s.call("number inotify watch", unix.SYS_IOCTL, fd, inotifySetNextID, w.ID)
		}
		s.expect(w.ID, "watch "+string(w.Path), unix.SYS_INOTIFY_ADD_WATCH, fd, cString(w.Path), int(w.Mask|unix.IN_DONT_FOLLOW))
		next = w.ID + 1
	}
}
