package stack

import (
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// bid is what a session claims the stack with.
type bid struct {
	// before is the state that the claim rests on: its images are this epoch's to use.
	before ledger.State
	// likely lists the parts that are spent with the claim and rebuilt beside it.
	likely []app.Part
	// A node's claims on one revision have consecutive nonces, so that one withdrawal covers them all.
	firstNonce, nonce uint64
}

func (m *Manager) newBid(ask Ask, state ledger.State) bid {
	first, nonce := m.withdrawn.nextNonce(ask.ID, m.self, state.Revision)
	return bid{state, likelyParts(ask.Wake, state), first, nonce}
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
