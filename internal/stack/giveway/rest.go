package giveway

import (
	"sync"
	"time"

	"tidewell/internal/app"
)

// rests keeps a stack from leaving a short disk again and again. The zero value is empty.
type rests struct{ byStack sync.Map }

// rest is zero while the stack is leaving.
type rest struct{ since time.Time }

// begin reports whether the stack may leave now, after which end is due. One whose writes are refused has rested enough after moveTimeout.
func (r *rests) begin(id app.ID, isOutOfRoom bool) bool {
	found, isResting := r.byStack.LoadOrStore(id, rest{})
	last := found.(rest).since
	return !isResting || isOutOfRoom && !last.IsZero() && time.Since(last) >= moveTimeout && r.byStack.CompareAndSwap(id, found, rest{})
}

func (r *rests) end(id app.ID, restFor time.Duration) {
	own := rest{time.Now()}
	r.byStack.Store(id, own)
	time.AfterFunc(restFor, func() { r.byStack.CompareAndDelete(id, own) })
}
