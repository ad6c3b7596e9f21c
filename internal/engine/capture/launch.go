package capture

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/trap"
)

const clockOffsetsPath = "/proc/self/timens_offsets"

// launch has the stub fork the builder, and returns the socket on which the tree reports.
func (r *Restored) launch() (*os.File, error) {
	saved := r.program.tree
	offsets, err := r.program.absence.clockOffsets()
	if err != nil {
		return nil, err
	}
	reports, treeEnd, err := reportSocket()
	if err != nil {
		return nil, err
	}
	defer unix.Close(treeEnd)

	t := &stub.Table{}
	t.Call(unix.SYS_UNSHARE, unix.CLONE_NEWTIME).Note("make a time namespace")
	clocks := t.Call(unix.SYS_OPEN, clockOffsetsPath, unix.O_WRONLY).Note("open " + clockOffsetsPath)
	t.Call(unix.SYS_WRITE, clocks, offsets, len(offsets)).Note("set the clocks")
	t.Call(unix.SYS_CLOSE, clocks)
	t.SetLastPID(saved.LastPID)

	file := t.Take(r.workspace.fd)
	t.Take(treeEnd)
	t.InstallFilter(r.pager.TrapFilter(), trap.Flags).Expect(inheritedTrapFD)
	builder, failed, forked := t.NewLabel(), t.NewLabel(), t.NewLabel()
	t.Fork(0, unix.SIGCHLD, r.program.family.builder.pid, builder)
	t.Jump(forked)

	t.Mark(builder)
	t.OnError(failed)
	r.workspace.enter(t, file)
	t.Mark(failed)
	t.Call(unix.SYS_EXIT_GROUP, 1)

	t.Mark(forked)
	t.Call(unix.SYS_CLOSE, inheritedTrapFD)
	r.init.SetMainPID(saved.MainPID)
	if err := r.init.Run(t); err != nil {
		reports.Close()
		return nil, err
	}
	return reports, nil
}

// clockOffsets returns the settings of a time namespace whose clocks have gone on since the save.
func (a absence) clockOffsets() (string, error) {
	own, err := nodeClockOffsets()
	if err != nil {
		return "", err
	}
	var text strings.Builder
	for _, clock := range []struct {
		id      int32
		name    string
		savedNs int64
		passed  func() time.Duration
	}{{unix.CLOCK_MONOTONIC, "monotonic", a.saved.MonotonicNs, a.counted}, {unix.CLOCK_BOOTTIME, "boottime", a.saved.BoottimeNs, a.saved.Descriptors.Slept}} {
		var now unix.Timespec
		wantedNs := clock.savedNs + clock.passed().Nanoseconds()
		if err := unix.ClockGettime(clock.id, &now); err != nil {
			return "", fmt.Errorf("read the %s clock: %w", clock.name, err)
		}
		offset := unix.NsecToTimespec(wantedNs - now.Nano() + own[clock.name])
		fmt.Fprintln(&text, clock.id, offset.Sec, offset.Nsec)
	}
	return text.String(), nil
}

// nodeClockOffsets is needed because offsets count from the machine's clocks, and
// the node may itself run in a time namespace.
var nodeClockOffsets = sync.OnceValues(func() (map[string]int64, error) {
	text, err := os.ReadFile(clockOffsetsPath)
	if err != nil {
		return nil, fmt.Errorf("read the node's clock offsets: %w", err)
	}
	offsets := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		var name string
		var offset unix.Timespec
		if _, err := fmt.Sscan(line, &name, &offset.Sec, &offset.Nsec); err != nil {
			return nil, fmt.Errorf("parse clock offset %q: %w", line, err)
		}
		offsets[name] = offset.Nano()
	}
	return offsets, nil
})

// awaitBuilderReaped is for a tree that holds files of the builder's in /proc. The others need not wait.
func (r *Restored) awaitBuilderReaped(ctx context.Context) error {
	if !r.program.tree.Descriptors.NeedsRootReaped() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	folder := fmt.Sprint(r.init.ProcPath(), "/", r.program.family.builder.pid)
	for pause := newBackoff(ctx, r.init); unix.Access(folder, unix.F_OK) == nil; {
		if err := pause.wait(); err != nil {
			return fmt.Errorf("wait for the builder's end: %w", err)
		}
	}
	return nil
}
