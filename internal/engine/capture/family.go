package capture

// member is a task to fork: a saved process, or a helper that stands in for a
// dead ancestor or leader, and exits once the tree is complete.
type member struct {
	pid        int
	saved      *process // nil for a helper
	children   []*member
	newSession bool
	newGroup   bool
	joinGroup  int // a group that it neither leads nor inherits

	// heritage has the areas that it and all its descendants have alike. It maps
	// them before it forks, as copying a mapping costs a fraction of making one.
	heritage areas
}

// family says who forks whom, so that every process ends up with its parent,
// session and process group. A session can only be inherited.
type family struct {
	builder  *member // forks the stub's children as its own siblings
	byPID    map[int]*member
	taken    map[int]bool // ids of tasks, sessions and groups
	nextFree int
	live     int
}

func planFamily(t *tree) (*family, error) {
	f := &family{byPID: map[int]*member{}, taken: map[int]bool{}, nextFree: initPID + 1}
	for _, p := range t.Processes {
		f.byPID[p.PID] = &member{pid: p.PID, saved: p, newSession: p.Session == p.PID, newGroup: p.Group == p.PID && p.Session != p.PID}
		f.taken[p.PID], f.taken[p.Session], f.taken[p.Group] = true, true, true
		for _, th := range p.Threads {
			if th != nil {
				f.taken[th.TID] = true
			}
		}
		if !p.Zombie {
			f.live++
		}
	}
	f.builder = f.helper(nil, f.freePID())
	for _, p := range t.Processes {
		if err := f.place(f.byPID[p.PID]); err != nil {
			return nil, err
		}
	}
	return f, f.joinGroups(f.builder, initPID, map[*member]bool{})
}

func (f *family) freePID() int {
	for f.taken[f.nextFree] {
		f.nextFree++
	}
	f.taken[f.nextFree] = true
	return f.nextFree
}

func (f *family) helper(parent *member, pid int) *member {
	m := &member{pid: pid}
	f.byPID[pid] = m
	if parent != nil {
		parent.children = append(parent.children, m)
	}
	return m
}

func (f *family) place(m *member) error {
	p, parent := m.saved, f.builder
	leader := f.byPID[p.Session]
	switch {
	case p.Parent != initPID:
		parent = f.byPID[p.Parent]
		if parent.saved.Zombie || !m.newSession && p.Session != parent.saved.Session {
			return unsupported("process %d, which is in another session than its parent", p.PID)
		}
	case m.newSession:
	case leader == nil: // an orphan whose session has lost its leader
		parent = f.helper(f.builder, p.Session)
		parent.newSession = true
	case leader.saved == nil:
		parent = leader
	default: // an orphan: the stub adopts it when the helper exits
		parent = f.helper(leader, f.freePID())
	}
	parent.children = append(parent.children, m)
	return nil
}

// joinGroups finds the members that are not born into their process group.
func (f *family) joinGroups(m *member, inherited int, reached map[*member]bool) error {
	reached[m] = true
	if m.newSession || m.newGroup {
		inherited = m.pid
	}
	if p := m.saved; p != nil && p.Group != inherited {
		m.joinGroup = p.Group
		leader := f.byPID[p.Group]
		if leader == nil {
			f.helper(m, p.Group).newGroup = true
		} else if !leader.newGroup && !leader.newSession {
			return unsupported("process %d, whose group's leader has left it", p.PID)
		}
	}
	for _, child := range m.children {
		if err := f.joinGroups(child, inherited, reached); err != nil {
			return err
		}
	}
	if m == f.builder && len(reached) != len(f.byPID) {
		return unsupported("sessions that descend from each other")
	}
	return nil
}
