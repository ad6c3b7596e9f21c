package stack

import (
	"math/rand/v2"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/ledger"
)

// bid is what a session claims the stack with. One whose outcome is unknown is kept and made
// again by the next session: it may have spent the images, but none of them has run.
type bid struct {
	// before is the state that the claim rests on: its images are this epoch's to use.
	before ledger.State
	// likely lists the parts that are spent with the claim and rebuilt beside it.
	likely []app.Part
	nonce  uint64
}

// takeBid needs mu.
func (m *Manager) takeBid(ask Ask, state ledger.State) bid {
	last, ok := m.openBids[ask.ID]
	delete(m.openBids, ask.ID)
	if ok && (state.Revision == last.before.Revision || state.Owner == m.self && state.Nonce == last.nonce) {
		return last
	}
	return bid{before: state, likely: likelyParts(ask.Wake, state), nonce: rand.Uint64()}
}

// likelyParts returns the wanted part and, for the app, those that it used last time.
func likelyParts(wanted app.Part, state ledger.State) []app.Part {
	if _, ok := state.Release(); wanted == "" || !ok {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(app.Parts), func(part app.Part) bool {
		return part != wanted && (wanted != app.Web || !slices.Contains(state.Used, part))
	})
}
