package ledger

import "context"

// contact lasts for as long as a quorum keeps answering the owner.
type contact struct {
	ctx  context.Context
	lose context.CancelFunc
}

func (t *Tenure) newContact() *contact {
	ctx, lose := context.WithCancel(t.ctx)
	return &contact{ctx, lose}
}

// InTouch returns a context that ends after a few silent rounds, well before the tenure would.
// Once a round succeeds again, it returns a new one.
func (t *Tenure) InTouch() context.Context { return t.contact.Load().ctx }

func (t *Tenure) regainContact() {
	if last := t.contact.Load(); last.ctx.Err() != nil {
		if next := t.newContact(); !t.contact.CompareAndSwap(last, next) {
			next.lose()
		}
	}
}
