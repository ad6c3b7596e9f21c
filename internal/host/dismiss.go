package host

import (
	"cmp"
	"errors"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// stubPID is the parent of a cell's main process, of its workers' supervisors, and of every orphan.
const stubPID = 1

// trapTime is how long a shell's trap has to pass the signal on, and a program to be paused for that.
const trapTime = 250 * time.Millisecond

// packageManager matches a command line's first words, which the program may have rewritten.
var packageManager = regexp.MustCompile(`^((\S*/)?node(js)? (-\S+ )*)?(\S*/)?(npm|npx|pnpm|pnpx|yarn|yarnpkg|corepack)((-cli|-[0-9.]+)?\.[cm]?js)?( |$)`)

// family is a cell's processes at one moment, by their pids inside it.
type family struct {
	children map[int][]int
	titles   map[int]string
	catching map[int]bool // SIGTERM
	running  map[int]bool // not stopped
}

func familyOf(cell *sandbox.Cell) family {
	f := family{children: map[int][]int{}, titles: map[int]string{}, catching: map[int]bool{}, running: map[int]bool{}}
	for member := range cell.Members() {
		pid, parent := member.PIDs()
		f.children[parent] = append(f.children[parent], pid)
		f.titles[pid] = strings.ReplaceAll(member.Title(), "\x00", " ")
		f.catching[pid], f.running[pid] = member.Catches(syscall.SIGTERM), !member.IsStopped()
	}
	return f
}

func (f family) isShell(pid int) bool {
	program, rest, _ := strings.Cut(f.titles[pid], " ")
	if path.Base(program) == "busybox" {
		program, _, _ = strings.Cut(rest, " ")
	}
	return slices.Contains(shells, path.Base(program))
}

// belowTraps returns the programs among pids to which a shell's trap may send the signal too.
func (f family) belowTraps(pids []int, parent int, isTrapped bool) (programs []int) {
	for _, pid := range f.children[parent] {
		if isShell := f.isShell(pid); isShell || !slices.Contains(pids, pid) {
			programs = append(programs, f.belowTraps(pids, pid, isTrapped || isShell && f.catching[pid])...)
		} else if isTrapped {
			programs = append(programs, pid)
		}
	}
	return programs
}

// dismissal holds the processes that a stop has dealt with.
type dismissal map[int]bool

// next returns those below parent that are to get the stop signal now. It goes through shells and package
// managers, which do not pass it on to the end. Any other program's children are its own for as long as it lives:
// they may be doing the work that it waits for. So is what a shell starts after its signal, as a trap does.
func (d dismissal) next(f family, parent int) (pids []int) {
	for _, pid := range f.children[parent] {
		if d[pid] {
			continue
		}
		d[pid] = true
		switch {
		case f.isShell(pid):
			pids = append(append(pids, pid), d.next(f, pid)...)
		case packageManager.MatchString(f.titles[pid]) && len(f.children[pid]) > 0:
			pids = append(pids, d.next(f, pid)...) // it leaves with its child, to which it would send a second signal
		default:
			pids = append(pids, pid)
		}
	}
	return pids
}

// signalNext sends the stop signal to those that are due. Many programs take a second one as the order to drop their work, and
// nothing tells whether a trap will send one. So those below a trap are paused meanwhile: signals that are pending count as one.
func (p *process) signalNext(d dismissal) error {
	f := familyOf(p.cell)
	due := d.next(f, stubPID)
	paused := f.belowTraps(due, stubPID, false)
	if len(paused) == 0 {
		return p.signal(due, p.StopSignal)
	}
	err := p.signal(paused, syscall.SIGSTOP)
	for began := time.Now(); time.Since(began) < trapTime && slices.ContainsFunc(paused, func(pid int) bool { return f.running[pid] }); f = familyOf(p.cell) {
		time.Sleep(time.Millisecond)
	}
	err = cmp.Or(err, p.signal(due, p.StopSignal))
	wait.For(p.in.ctx, trapTime)
	return cmp.Or(err, p.signal(paused, syscall.SIGCONT))
}

func (p *process) signal(pids []int, signal syscall.Signal) error {
	for _, pid := range pids {
		if err := p.cell.Init.SignalPID(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}
