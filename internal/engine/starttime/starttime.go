// Package starttime lets restored processes keep their start times.
//
// Java and psutil know a process by its pid and the start time in /proc/PID/stat, and the kernel cannot set that time.
// So each such file is covered with one that the node serves: the kernel's text of the moment, with the old time in it.
// The kernel removes a cover when its process is reaped.
package starttime

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

const (
	// maxStatBytes is more than a stat file's 52 numbers and name can take.
	maxStatBytes = 1536
	// pidsInTable fit in one command to the stub.
	pidsInTable = 256
	// staging exists in every /proc, and is covered only until the files are in place.
	staging = "/proc/fs"
)

// Times has start times in clock ticks, by pid, both as the processes see them.
type Times map[int]uint64

func statPath(pid int) string { return fmt.Sprint("/proc/", pid, "/stat") }

// Read returns the times of a frozen tree's processes. They depend on the reader's clocks, so the stub takes on its children's.
func Read(init *stub.Init, pids []int) (Times, error) {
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
	for some := range slices.Chunk(pids, pidsInTable) {
		if err := times.read(init, some); err != nil {
			return nil, fmt.Errorf("read start times: %w", err)
		}
	}
	return times, nil
}

func (times Times) read(init *stub.Init, pids []int) error {
	t, texts := &stub.Table{}, make([]stub.Ref, len(pids))
	for i, pid := range pids {
		texts[i] = t.Space(maxStatBytes)
		file := t.Call(unix.SYS_OPEN, statPath(pid), unix.O_RDONLY).Note("open " + statPath(pid))
		t.Call(unix.SYS_READ, file, texts[i], maxStatBytes).Allow() // then there is nothing to parse
		t.Call(unix.SYS_CLOSE, file)
	}
	if err := init.Run(t); err != nil {
		return err
	}
	for i, pid := range pids {
		_, fields, err := proc.ParseStat(unix.ByteSliceToString(t.Data(texts[i], maxStatBytes)))
		if err != nil {
			return err
		}
		times[pid] = fields[proc.StatStartTicks]
	}
	return nil
}

// Show covers the stat files of a rebuilt tree that has yet to run. They are served until the stub's mounts are gone.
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
	for pids := range slices.Chunk(slices.Collect(maps.Keys(times)), pidsInTable) {
		for _, pid := range pids {
			t.Call(unix.SYS_MOUNT, staging+"/"+strconv.Itoa(pid), statPath(pid), 0, unix.MS_BIND).Note("cover " + statPath(pid))
		}
		if err := init.Run(t); err != nil {
			return err
		}
		t = &stub.Table{}
	}
	t.Call(unix.SYS_UMOUNT2, staging, unix.MNT_DETACH).Note("unmount " + staging)
	return init.Run(t)
}
