package fdstate

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// OpenOptions says where a State is to be rebuilt.
type OpenOptions struct {
	InitPID int      // a process in the new tree's mount and IPC namespaces
	UID     int      // the tenant
	Supply  Supplier // may be nil if nothing was claimed
	// Paged lends a memfd of Tree.Paged, which must be whole before the tree runs.
	Paged func(number int) (fd int, err error)
	// Scratch holds the two lowest free descriptors, in order, of the process
	// that runs Shared. Staging starts no lower than Floor.
	Scratch [2]int
	Floor   int
	// Uncounted is the part of the sleep that the monotonic clock skips.
	Uncounted time.Duration
	// KnownByStamp, if not nil, names the files that need not be read if their size and time are unchanged.
	KnownByStamp func(path string, sizeBytes int64) bool
}

// Plan holds the calls that rebuild a State. All run with the tenant's effective
// user and group, in this order:
//
//  1. The root, from which every process will be forked, receives External and runs Shared.
//  2. The processes are forked and map their files, some from ObjectFD.
//  3. Once all exist, each runs its Process.
//  4. The root runs Finish, which may open paths too.
type Plan struct {
	state    *State
	external []int
	scratch  [2]int
	base     int // the first staging descriptor
	limit    int // the next one

	uncounted      time.Duration
	shared, finish script
	lockers        map[string]int // see findLockers

	// By description:
	holders   [][]int // tables
	mustStage []bool
	slots     []int // the staging descriptor, or 0 if each holder opens its own
	// By table:
	watches, displaced [][]placedWatch
}

// Open checks a State, makes its System V objects and plans the rest.
func Open(state *State, options OpenOptions) (*Plan, error) {
	highest, err := state.validate()
	if err != nil {
		return nil, fmt.Errorf("check saved descriptors: %w", err)
	}
	usedInodes, err := state.usedInodes(options.InitPID)
	if err != nil {
		return nil, err
	}
	p := newPlan(state, options.Scratch, max(highest+1, options.Scratch[1]+1, options.Floor), usedInodes)
	p.uncounted = options.Uncounted
	for _, token := range state.Externals {
		fd, err := options.supply(token)
		if err != nil {
			return nil, fmt.Errorf("restore external descriptor: %w", err)
		}
		p.external = append(p.external, fd)
	}
	for i := range state.Descriptions {
		if d := &state.Descriptions[i]; d.Stamp != nil {
			if err := options.checkFile(d); err != nil {
				return nil, err
			}
		}
	}
	if !state.IPC.empty() {
		if err := inNamespace(options.InitPID, "ipc", func() error { return state.IPC.create(options.UID) }); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func newPlan(state *State, scratch [2]int, base int, usedInodes map[string]uint64) *Plan {
	descriptions, tables := len(state.Descriptions), len(state.Tables)
	p := &Plan{
		state: state, scratch: scratch, base: base, limit: base + len(state.Externals),
		holders: state.holders(), mustStage: make([]bool, descriptions), slots: make([]int, descriptions),
		watches: make([][]placedWatch, tables), displaced: make([][]placedWatch, tables),
	}
	p.placeWatches()
	p.findLockers()
	p.makeTemp(usedInodes)
	p.linkTemp(false)
	p.openObjects()
	p.openPipes()
	p.openUnixSockets()
	p.finishTemp()
	usedExternals := map[int]bool{}
	for i := range state.Descriptions {
		switch d := &state.Descriptions[i]; {
		case d.Kind == kindExternal:
			p.openExternal(i, usedExternals)
		case p.slots[i] == 0 && (p.mustStage[i] || d.Kind == kindInotify || d.isReaped() || len(p.holders[i]) > 1 && !namesProcess(d)):
			p.slots[i] = p.stage(func(at int) { p.openAlone(&p.shared, d, 0, at) })
		}
	}
	p.doomSegments()
	p.finishWatches()
	return p
}

// holders lists, for each description, the tables that refer to it.
func (s *State) holders() [][]int {
	holders := make([][]int, len(s.Descriptions))
	for t, table := range s.Tables {
		for _, fd := range table.FDs {
			if h := &holders[fd.Description]; len(*h) == 0 || (*h)[len(*h)-1] != t {
				*h = append(*h, t)
			}
		}
	}
	return holders
}

// namesProcess reports whether d can only be opened once the processes exist.
// Each holder then gets a description of its own.
func namesProcess(d *description) bool {
	return d.Kind == kindPidFD || bytes.HasPrefix(d.Path, []byte("/proc/"))
}

// stage has create make a descriptor, and moves it to the next staging number.
func (p *Plan) stage(create func(at int)) int {
	create(p.scratch[0])
	p.shared.move(p.scratch[0], p.limit, 0)
	p.limit++
	return p.limit - 1
}

func (p *Plan) stagePair(create func(at [2]int)) [2]int {
	first := p.stage(func(int) { create(p.scratch) })
	p.shared.move(p.scratch[1], p.limit, 0)
	p.limit++
	return [2]int{first, p.limit - 1}
}

// openAlone makes a description that has no partner, as descriptor at.
func (p *Plan) openAlone(s *script, d *description, cloexec, at int) {
	switch d.Kind {
	case kindPath:
		s.open(d.Path, d.Flags|cloexec, at)
	case kindObject:
		s.reopen(p.ObjectFD(d.Index), d.Flags|cloexec, at)
	case kindExternal:
		s.reopen(p.ExternalFD(d.Index), d.Flags|cloexec, at)
	case kindUDP:
		s.openUDP(d, cloexec, at)
	default:
		s.openAnonymous(d, p.state.Slept(), p.uncounted, cloexec, at)
	}
	if d.Offset != 0 {
		s.call("seek in "+string(d.Path), unix.SYS_LSEEK, at, d.Offset, unix.SEEK_SET)
	}
}

// External returns the supplied descriptors. The root needs the ith at ExternalFD(i).
func (p *Plan) External() []int { return p.external }

// ExternalFD returns where the root needs External()[i].
func (p *Plan) ExternalFD(i int) int { return p.base + i }

// ObjectFD returns the descriptor, open for reading and writing, from which to
// map a Mapping.Object. It is open from Shared until Process.
func (p *Plan) ObjectFD(object int) int { return p.base + len(p.state.Externals) + object }

// Limit returns the lowest descriptor that the plan leaves alone.
func (p *Plan) Limit() int { return p.limit }

// Shared returns the calls that fill /tmp and make what processes share.
func (p *Plan) Shared() []Call { return p.shared }

// Finish returns the root's last calls.
func (p *Plan) Finish() []Call { return p.finish }

// Process returns the calls that replace every descriptor below Limit with the
// process's own. Closing any descriptor of a file drops the process's POSIX
// locks on it, so the caller closes those that it mapped files from beforehand.
func (p *Plan) Process(nspid int) []Call {
	var s script
	s.closeRange(0, p.base)
	index := slices.IndexFunc(p.state.Tables, func(t table) bool { return t.NSPID == nspid })
	if index < 0 {
		s.closeRange(p.base, p.limit)
		return s
	}
	for _, w := range p.displaced[index] {
		s.dup(p.slots[w.Description], w.Number, 0)
		s.addEpollWatch(p.slots[w.epoll], w.epollWatch)
		s.close(w.Number)
	}
	fds := p.state.Tables[index].FDs
	numbers := p.placeDescriptors(&s, fds)
	s.closeRange(p.base, p.limit)
	p.addEpollWatches(&s, p.watches[index], numbers)
	for _, fd := range fds {
		for _, l := range fd.Locks {
			s.takeLock(fd.Number, l)
		}
		if d := &p.state.Descriptions[fd.Description]; p.holders[fd.Description][0] == index && numbers[fd.Description] == fd.Number {
			if d.Owner != nil {
				s.setOwner(fd.Number, d.Owner)
			}
			if d.Flags&unix.O_ASYNC != 0 {
				s.call("ask for readiness signals", unix.SYS_FCNTL, fd.Number, unix.F_SETFL, d.Flags)
			}
		}
	}
	return s
}

// placeDescriptors fills an empty table and returns each description's first number in it.
func (p *Plan) placeDescriptors(s *script, fds []descriptor) map[int]int {
	numbers := make(map[int]int, len(fds))
	lowestFree := 0
	for _, fd := range fds {
		cloexec := 0
		if fd.CloseOnExec {
			cloexec = unix.O_CLOEXEC
		}
		first, placed := numbers[fd.Description]
		switch {
		case placed:
			s.dup(first, fd.Number, cloexec)
		case p.slots[fd.Description] != 0:
			s.dup(p.slots[fd.Description], fd.Number, cloexec)
		default:
			p.openAlone(s, &p.state.Descriptions[fd.Description], cloexec, lowestFree)
			s.move(lowestFree, fd.Number, cloexec)
		}
		if !placed {
			numbers[fd.Description] = fd.Number
		}
		if fd.Number == lowestFree {
			lowestFree++
		}
	}
	return numbers
}

// CheckRoom refuses a state whose plan, with so many more descriptors, would not fit under the limit.
func (s *State) CheckRoom(more int, limit uint64) error {
	highest, err := s.validate()
	if err != nil {
		return unsupported("descriptors that no wake would take (%v)", err)
	}
	const mostStagedForOne = 3                                                                                // both ends, and a listener or a second reader
	if uint64(highest+1+len(s.Externals)+len(s.Objects)+mostStagedForOne*len(s.Descriptions)+more) > limit && // spares most saves the plan
		uint64(newPlan(s, [2]int{0, 1}, highest+1, map[string]uint64{}).Limit()+more) > limit {
		return unsupported("descriptor %d, which is too near the limit of %d", highest, limit)
	}
	return nil
}
