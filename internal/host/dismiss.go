package host

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/host/sandbox"
)

// stubPID is the parent of a cell's main process, of its workers' supervisors, and of every orphan.
const stubPID = 1

// packageManager matches a command line's first words, which the program may have rewritten.
var packageManager = regexp.MustCompile(`^((\S*/)?node(js)? (-\S+ )*)?(\S*/)?(npm|npx|pnpm|pnpx|yarn|yarnpkg|corepack)((-cli|-[0-9.]+)?\.[cm]?js)?( |$)`)

// family is a cell's processes at one moment, by their pids inside it.
type family struct {
	children map[int][]int
	titles   map[int]string
}

func familyOf(cell *sandbox.Cell) family {
	f := family{children: map[int][]int{}, titles: map[int]string{}}
	for member := range cell.Members() {
		pid, parent := member.PIDs()
		f.children[parent] = append(f.children[parent], pid)
		f.titles[pid] = strings.ReplaceAll(member.Title(), "\x00", " ")
	}
	return f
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
		program, _, _ := strings.Cut(f.titles[pid], " ")
		switch {
		case slices.Contains(shells, path.Base(program)):
			pids = append(append(pids, pid), d.next(f, pid)...)
		case packageManager.MatchString(f.titles[pid]) && len(f.children[pid]) > 0:
			pids = append(pids, d.next(f, pid)...) // it leaves with its child, to which it would send a second signal
		default:
			pids = append(pids, pid)
		}
	}
	return pids
}
