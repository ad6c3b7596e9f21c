package stack

import (
	"fmt"

	"tidewell/internal/pace"
)

// hurry puts the requests that come before a session's first answer ahead at the disk.
func (p *Pass) hurry() {
	if s := p.session; !s.answered.Load() {
		p.unhurry = s.manager.Pace.Hurry(string(s.id))
	}
}

// shed refuses a request that would only join a backlog. Once sent to the app it could no longer
// be refused, and would wait for many seconds. The requests that woke the stack always pass.
func (p *Pass) shed() error {
	s := p.session
	if p.unhurry != nil || !s.manager.Pace.Starved(string(s.id)) {
		return nil
	}
	return fmt.Errorf("%w: the app is waiting for the disk", pace.ErrBusy)
}
