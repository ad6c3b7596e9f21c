// Package starttime lets restored processes keep their start times, and the processor time that /proc shows.
//
// Java, psutil and supervisors know a process by its pid and the start time in /proc/PID/stat, and the kernel cannot set that time.
// Nor can it set the processor times there, whose differences libraries of metrics report.
// So each such file that was opened is covered with one that the node serves: the kernel's text of the moment, with the task's past in it.
// The kernel removes a cover when its process is reaped.
package starttime

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

const (
	// maxStatBytes is more than a stat file's 52 numbers and name can take.
	maxStatBytes = 1536
	// filesInTable fit in one command to the stub.
	filesInTable = 256
	// staging exists in every /proc, and is covered only until the files are in place.
	staging = "/proc/fs"
)

// Past is what a task's stat file has said of it, in clock ticks.
type Past struct {
	Start uint64
	Used  [4]uint64 // from proc.StatUserTicks on: its own processor times, and its reaped children's
}

// Times is by a task's folder in /proc, as the processes see it.
type Times map[string]Past

// ThreadFolder returns a thread's folder. A process's is its pid.
func ThreadFolder(pid, tid int) string { return fmt.Sprint(pid, "/task/", tid) }

// UnlistedFolder returns the other folder of a thread that is not its process's first. The dot tells it from a process's.
func UnlistedFolder(tid int) string { return fmt.Sprint(tid, "/.") }

func statPath(folder string) string { return "/proc/" + folder + "/stat" }

// Covered returns the folders whose files are covered by one of the mounts.
func Covered(mounts map[int]*mountinfo.Info) map[string]bool {
	folders := map[string]bool{}
	for _, m := range mounts {
		if proc.IsCover(m) {
			folders[strings.TrimPrefix(path.Dir(m.Mountpoint), "/proc/")] = true
		}
	}
	return folders
}

// Read returns the times of a frozen tree's tasks. They depend on the reader's clocks, so the stub takes on its children's.
func Read(init *stub.Init, folders []string) (Times, error) {
	if len(folders) == 0 {
		return nil, nil
	}
	t := &stub.Table{}
	clocks := t.Call(unix.SYS_OPEN, "/proc/self/ns/time_for_children", unix.O_RDONLY).Note("open the time namespace")
	joined := t.Call(unix.SYS_SETNS, clocks, unix.CLONE_NEWTIME).Allow()
	t.Call(unix.SYS_CLOSE, clocks)
	if err := init.Run(t); err != nil {
		return nil, err
	} else if joined.Result() < 0 {
		return nil, fmt.Errorf("join the time namespace: %w", unix.Errno(-joined.Result()))
	}
	times := Times{}
	for some := range slices.Chunk(folders, filesInTable) {
		if err := times.read(init, some); err != nil {
			return nil, fmt.Errorf("read start times: %w", err)
		}
	}
	return times, nil
}

func (times Times) read(init *stub.Init, folders []string) error {
	t, texts := &stub.Table{}, make([]stub.Ref, len(folders))
	for i, folder := range folders {
		texts[i] = t.Space(maxStatBytes)
		file := t.Call(unix.SYS_OPEN, statPath(folder), unix.O_RDONLY).Note("open " + statPath(folder))
		t.Call(unix.SYS_READ, file, texts[i], maxStatBytes).Allow() // then there is nothing to parse
		t.Call(unix.SYS_CLOSE, file)
	}
	if err := init.Run(t); err != nil {
		return err
	}
	for i, folder := range folders {
		_, fields, err := proc.ParseStat(unix.ByteSliceToString(t.Data(texts[i], maxStatBytes)))
		if err != nil {
			return err
		}
		times[folder] = Past{fields[proc.StatStartTicks], [4]uint64(fields[proc.StatUserTicks:])}
	}
	return nil
}

// Show covers the stat files of a tree whose processes have been made. They are served until the stub's mounts are gone. ShowThreads must follow.
func (times Times) Show(init *stub.Init) error {
	if err := init.KeepPlainProc(); err != nil {
		return err
	}
	mount, err := serve(init.ProcPath(), times)
	if err != nil {
		return fmt.Errorf("serve start times: %w", err)
	}
	defer unix.Close(mount)
	t := &stub.Table{}
	t.Call(unix.SYS_MOVE_MOUNT, t.Take(mount), "", unix.AT_FDCWD, staging, unix.MOVE_MOUNT_F_EMPTY_PATH).Note("mount " + staging)
	return times.cover(init, t, false)
}

// ShowThreads covers the remaining files, once all threads have been made.
func (times Times) ShowThreads(init *stub.Init) error {
	if !slices.ContainsFunc(times.folders(), isMadeLater) {
		return nil
	}
	return times.cover(init, &stub.Table{}, true)
}

func isMadeLater(folder string) bool {
	return path.Base(folder) == "." || proc.IsOfLaterThread(statPath(folder))
}

// folders are in the order that numbers the server's files.
func (times Times) folders() []string { return slices.Sorted(maps.Keys(times)) }

// cover runs t, and covers the files of the later threads or all others. After the last it takes the staging mount away.
func (times Times) cover(init *stub.Init, t *stub.Table, later bool) error {
	folders := times.folders()
	for i, folder := range folders {
		if isMadeLater(folder) == later {
			t.Call(unix.SYS_MOUNT, fmt.Sprint(staging, "/", i), statPath(folder), 0, unix.MS_BIND).Note("cover " + statPath(folder))
		}
		if (i+1)%filesInTable == 0 {
			if err := init.Run(t); err != nil {
				return err
			}
			t = &stub.Table{}
		}
	}
	if later || !slices.ContainsFunc(folders, isMadeLater) {
		t.Call(unix.SYS_UMOUNT2, staging, unix.MNT_DETACH).Note("unmount " + staging)
	}
	return init.Run(t)
}
