package stack

import (
	"fmt"

	"tidewell/internal/pace"
)

// hurry tells the disk's scheduler that someone waits for the stack.
func (p *Pass) hurry() {
	s := p.session
	p.first, p.unhurry = !s.answered.Load(), s.manager.Pace.Hurry(string(s.id))
}

// shed refuses a request that would only join a backlog. Once sent to the app it could no longer
// be refused, and would wait for many seconds. The requests that woke the stack always pass.
func (p *Pass) shed() error {
	s := p.session
	if p.first || !s.manager.Pace.Starved(string(s.id)) {
		return nil
	}
	return fmt.Errorf("%w: the app is waiting for the disk", pace.ErrBusy)
}
