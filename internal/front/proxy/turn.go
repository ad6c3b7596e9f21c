package proxy

import (
	"context"
	"time"

	"tidewell/internal/front/line"
)

// crowdSize is how many requests an app must have open before they are timed.
const crowdSize = 4

// awaitTurn holds or refuses a request whose app is overloaded. The ticket may be nil.
func (l *lobby) awaitTurn(hold context.Context, x *exchange) (*line.Ticket, error) {
	way := &x.party.line
	if way.Load() == nil {
		if x.company < crowdSize {
			return nil, nil
		}
		way.CompareAndSwap(nil, new(line.Line))
	}
	ticket, err := way.Load().Join(line.Route{Method: x.r.Method, Path: x.r.URL.Path})
	if ticket.IsHeld() {
		l.leave(x) // or a burst would be refused that the app can take
		err = ticket.Wait(hold)
	}
	return ticket, err
}

// excuser returns what tells the line how much of a turn was the platform's. Call excuser once the request is admitted.
func excuser(ticket *line.Ticket, pass Pass, turnBegan time.Time) (excuse func()) {
	if ticket == nil {
		return func() {}
	}
	admission, before := time.Since(turnBegan), pass.HeldUp()
	return func() { ticket.HeldUp(admission + max(pass.HeldUp()-before, 0)) }
}

// endTurn tells the line what came of a request that was sent. An upload's time is its client's, not the app's.
func (x *exchange) endTurn(ticket *line.Ticket, failure error) {
	switch {
	case x.streamed != nil && x.streamed.wasSlow():
		ticket.Leave()
	case failure == nil:
		ticket.Answered()
	case x.isAbandoned():
		ticket.Abandoned()
	}
}
