package epoch

import (
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// Bid is what an epoch is claimed with.
type Bid struct {
	// Before is the state that the claim rests on: its images are this epoch's to use.
	Before ledger.State
	// Likely lists the parts that are spent with the claim and rebuilt beside it.
	Likely []app.Part
	Nonce  uint64
}

// LikelyParts returns the wanted part and, for the app, those that it used last time.
func LikelyParts(wanted app.Part, state ledger.State) []app.Part {
	if _, ok := state.Release(); wanted == "" || !ok {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(app.Parts), func(part app.Part) bool {
		return part != wanted && (wanted != app.Web || !slices.Contains(state.Used, part))
	})
}
