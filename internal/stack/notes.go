package stack

import "tidewell/internal/app"

// notes are what a node keeps in mind about one stack, besides its life. To lose them costs only time.
type notes struct {
	offer        *offer
	headStart    *headStart
	calls        *[]app.Call // replaced, never changed
	outdated     *[]app.Part // see NoteOutdated
	expected     bool        // it has had a head start in this sleep
	awaitsQuorum bool        // its last claim is or was slow, and nothing shows that to be this node's fault
	prepared     uint64      // the epoch that was saved for a reboot

	noiseSleep noiseSleep
}

func (m *Manager) notesOn(id app.ID) notes {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.notes[id]
}

// note changes the notes on a stack. Empty ones take no memory.
func (m *Manager) note(id app.ID, change func(*notes)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.notes[id]
	if change(&n); n == (notes{}) {
		delete(m.notes, id)
	} else {
		m.notes[id] = n
	}
}
