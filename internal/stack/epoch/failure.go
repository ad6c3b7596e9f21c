package epoch

import (
	"fmt"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// FirstLine is short, and valid as CBOR text.
func FirstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return strings.ToValidUTF8(fmt.Sprintf("%.300s", line), "?")
}

// Failure says why the stack is failing, if it is. A failure from before its sleep stands until the app has run.
func (e *Epoch) Failure(state ledger.State) string {
	inherited := state.Failure
	if instance := e.Running(); instance != nil {
		parts := instance.Parts()
		for _, name := range app.Parts {
			if failure := parts[name].Failure; failure != "" && !parts[name].TurnedAway {
				return FirstLine(failure)
			}
		}
		if parts[app.Web].Origin != "" {
			inherited = ""
		}
	}
	if inherited == "" && e.Unwell.Load() {
		return "it failed its last health check"
	}
	return inherited
}
