// Package machine looks at the local machine from outside the nodes: what their
// stacks keep running, open and cached, what that costs, and how fast the disk is.
package machine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

// Nodes are the folders of the nodes on this machine.
type Nodes []string

// Paths returns the folders that hold a stack's images, log and volumes.
func (dirs Nodes) Paths(id app.ID) (paths []string) {
	for _, dir := range dirs {
		paths = append(paths, ImageDir(dir, id), filepath.Join(dir, "groups", "app-"+string(id)))
	}
	return paths
}

// ImageDir returns where a node keeps a stack's images.
func ImageDir(nodeDir string, id app.ID) string { return filepath.Join(nodeDir, "images", string(id)) }

// Stacks lists the stacks that the nodes hold.
func (dirs Nodes) Stacks() (ids []app.ID) {
	for _, dir := range dirs {
		groups, _ := filepath.Glob(filepath.Join(dir, "groups", "app-*"))
		for _, group := range groups {
			ids = append(ids, app.ID(strings.TrimPrefix(filepath.Base(group), "app-")))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Processes returns the pids of all processes, by their user.
func Processes() map[int][]int {
	pids := map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		var st unix.Stat_t
		if pid, err := strconv.Atoi(entry.Name()); err == nil && unix.Stat("/proc/"+entry.Name(), &st) == nil {
			pids[int(st.Uid)] = append(pids[int(st.Uid)], pid)
		}
	}
	return pids
}

// PIDs finds the running nodes by their --dir.
func (dirs Nodes) PIDs() (pids []int) {
	for _, pid := range Processes()[0] {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		argv, _ := proc.CmdLine()
		if len(argv) > 1 && argv[1] == "node" && slices.ContainsFunc(argv, func(arg string) bool {
			return slices.Contains(dirs, strings.TrimPrefix(arg, "--dir="))
		}) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// Activity is what runs and what the nodes have open, at one moment.
type Activity struct {
	processes map[int][]int
	open      []string
}

// Observe looks at all processes, and at the descriptors of the given nodes.
func Observe(nodePIDs []int) Activity {
	a := Activity{processes: Processes()}
	for _, pid := range nodePIDs {
		if proc, err := procfs.NewProc(pid); err == nil {
			targets, _ := proc.FileDescriptorTargets()
			a.open = append(a.open, targets...)
		}
	}
	return a
}

// Watcher shares its looks between callers, since each reads all of /proc.
type Watcher struct {
	mu          sync.Mutex // held through a look
	seen        Activity
	began, next time.Time
}

// restPerLook keeps the looks to a fifth of one core.
const restPerLook = 4

// Observe returns what was there at some moment after the call.
func (w *Watcher) Observe(nodePIDs []int) Activity {
	asked := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began.Before(asked) {
		time.Sleep(time.Until(w.next))
		w.began = time.Now()
		w.seen = Observe(nodePIDs)
		w.next = time.Now().Add(restPerLook * time.Since(w.began))
	}
	return w.seen
}

// Of says what a stack still has here, or "" if it is only files.
func (a Activity) Of(id app.ID) string {
	if pids := a.processes[id.UID()]; len(pids) > 0 {
		return fmt.Sprint("processes ", pids)
	}
	if i := slices.IndexFunc(a.open, func(path string) bool { return strings.Contains(path, string(id)) }); i >= 0 {
		return "a node holds " + a.open[i]
	}
	return ""
}

// EachFile calls fn for the regular files below paths. Files may vanish meanwhile.
func EachFile(paths []string, fn func(*os.File) error) error {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			var file *os.File
			if err == nil && entry.Type().IsRegular() {
				if file, err = os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME, 0); err == nil {
					err = errors.Join(fn(file), file.Close())
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// DiskBytes returns the space that the files below paths take.
func DiskBytes(paths ...string) (total int64, err error) {
	err = EachFile(paths, func(file *os.File) error {
		var st unix.Stat_t
		err := unix.Fstat(int(file.Fd()), &st)
		total += st.Blocks * 512
		return err
	})
	return total, err
}

// Evict drops the files below paths from the page cache, and returns how many pages stayed.
func Evict(paths []string) (stayed uint64, err error) {
	err = EachFile(paths, func(file *os.File) error {
		var cached unix.Cachestat_t
		count := func() error { return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &cached, 0) }
		if err := count(); err != nil || cached.Cache == 0 {
			return err
		}
		if cached.Dirty+cached.Writeback > 0 {
			if err := file.Sync(); err != nil {
				return err
			}
		}
		err := errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), count())
		stayed += cached.Cache
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("empty the page cache: %w", err)
	}
	return stayed, nil
}

// KeepEvicting empties the page cache of every sleeping stack's files, until ctx ends.
func (dirs Nodes) KeepEvicting(ctx context.Context, every time.Duration) error {
	for {
		activity := Observe(dirs.PIDs())
		for _, id := range dirs.Stacks() {
			if activity.Of(id) == "" {
				if _, err := Evict(dirs.Paths(id)); err != nil {
					return err
				}
			}
		}
		if !wait.For(ctx, every) {
			return nil
		}
	}
}
