package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
)

// rareSignals end a program, need a terminal, or come from the thread's own instructions.
var rareSignals = []unix.Signal{
	unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGABRT,
	unix.SIGWINCH, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU,
	unix.SIGILL, unix.SIGTRAP, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGSYS, unix.SIGPIPE,
}

// forkers describes the living processes, in the order of the pager's spaces.
func (t *tree) forkers() (list []pager.Forker) {
	for _, p := range t.Processes {
		if p.Zombie {
			continue
		}
		f := pager.Forker{Interruptible: slices.ContainsFunc(p.Actions, func(a action) bool {
			return a.Handler > ignoredHandler && a.Flags&actionRestarts == 0 && !slices.Contains(rareSignals, unix.Signal(a.Signal))
		})}
		for _, a := range p.Areas {
			if a.Backing == storedMemory && a.Traits&dontFork == 0 {
				f.Copied = append(f.Copied, pager.Span{Start: a.Start, End: a.End})
			}
			if a.protection()&unix.PROT_EXEC != 0 {
				f.Code = append(f.Code, pager.Span{Start: a.Start, End: a.End})
			}
		}
		list = append(list, f)
	}
	return list
}
