package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
)

// addCallsByTheirMakers is addCalls for the builder, while the tree's pids are still free. Calls that need one of them
// are made by a stand-in, which shares all with the builder and has that pid for a moment. A socket keeps the number after it has gone.
func (b *program) addCallsByTheirMakers(calls []fdstate.Call) (paths []string) {
	for {
		first := slices.IndexFunc(calls, func(c fdstate.Call) bool { return c.By > initPID && c.By != b.family.builder.pid })
		if first < 0 {
			return append(paths, b.addCalls(calls)...)
		}
		pid, end := calls[first].By, first
		for i := first; i < len(calls) && (calls[i].By == 0 || calls[i].By == pid); i++ {
			if calls[i].By == pid {
				end = i + 1
			}
		}
		paths = append(paths, b.addCalls(calls[:first])...)
		standIn, done := b.NewLabel(), b.NewLabel()
		b.Fork(unix.CLONE_VM|unix.CLONE_VFORK|unix.CLONE_FILES|unix.CLONE_FS, 0, pid, standIn)
		b.Call(unix.SYS_WAIT4, pid, 0, unix.WALL)
		b.Jump(done)
		b.Mark(standIn)
		paths = append(paths, b.addCalls(calls[first:end])...)
		b.Call(unix.SYS_EXIT, 0)
		b.Mark(done)
		calls = calls[end:]
	}
}
