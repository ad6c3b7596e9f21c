package trap

import (
	"log/slog"
	"slices"
	"sync"
)

// Witness knows whether a program has begun a held call. A signal can end one before its listener has
// received it, and C's sync does not tell its caller. So whoever passes on what the program says calls
// Settle first. The zero value is ready.
type Witness struct {
	mu     sync.Mutex // guards all below
	wires  []wire
	closed bool
	blind  bool // a listener has no wire, so there may have been a call at any time
	// seen counts the looks that found a call, and settled is what it was when the last successful sync began.
	seen, settled uint64
}

// Watch adds a filter's listener, before any program runs under it. A nil Witness does nothing.
func (w *Witness) Watch(listener int) {
	if w == nil {
		return
	}
	added, err := newWire(listener)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case err != nil:
		w.goBlind(err)
	case w.closed:
		added.close()
	default:
		w.wires = append(w.wires, added)
	}
}

func (w *Witness) goBlind(cause error) {
	w.blind = true
	slog.Warn("cannot watch an app's syncs, so its files are synced before each output", "err", cause)
}

// Owe has the next Settle sync, as if a held call had begun.
func (w *Witness) Owe() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen++
}

// Settle returns once sync has run, and succeeded, since the last held call began. Usually that is at once.
func (w *Witness) Settle(sync func() error) error {
	seen, settled := w.look()
	if seen == settled {
		return nil
	}
	if err := sync(); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.settled = max(w.settled, seen)
	return nil
}

// look arms each tripped wire again. A call in between is covered by the sync that follows.
func (w *Witness) look() (seen, settled uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wires = slices.DeleteFunc(w.wires, func(wire wire) bool {
		events, err := wire.take()
		deserted := events != 0 && wire.isDeserted()
		if events != 0 {
			w.seen++
			err = wire.arm()
		}
		if err != nil {
			w.goBlind(err)
		}
		over := err != nil || deserted
		if over {
			wire.close()
		}
		return over
	})
	if w.blind || w.closed {
		w.seen++
	}
	return w.seen, w.settled
}

// Close frees what watches the listeners. From then on Settle always syncs.
func (w *Witness) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wire := range w.wires {
		wire.close()
	}
	w.wires, w.closed = nil, true
}
