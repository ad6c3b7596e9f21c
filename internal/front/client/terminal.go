package client

import (
	"context"

	"tidewell/internal/app"
)

// Terminal asks for a command to get one. It then has only one output.
type Terminal struct {
	// Kind is the value of TERM.
	Kind   string     `json:"kind,omitempty"`
	Window app.Window `json:"window"`
	// Resized has the later sizes.
	Resized <-chan app.Window `json:"-"`
	// Granted is called before any output, unless the node is of an earlier release, which gives the command pipes.
	Granted func() `json:"-"`
}

// follow sends the later sizes. There may be no terminal.
func (t *Terminal) follow(ctx context.Context, events *EventWriter) {
	for t != nil {
		select {
		case window := <-t.Resized:
			_ = events.Resize(window) // the reader learns of a lost stream
		case <-ctx.Done():
			return
		}
	}
}

func (t *Terminal) noteGranted(app.Window) {
	if t != nil && t.Granted != nil {
		t.Granted()
	}
}

// OfferWindow replaces the size that waits in a channel with room for one. Only one caller may send there.
func OfferWindow(to chan app.Window, window app.Window) {
	select {
	case <-to:
	default:
	}
	to <- window
}
