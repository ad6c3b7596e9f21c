package stack

import (
	"fmt"
	"net/http"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// RequestAsk returns the Ask for an HTTP request, without the stack's ID.
func RequestAsk(r *http.Request) Ask {
	ask := Ask{Wake: app.Web, Cause: "request", Route: r.Method + " " + r.URL.Path}
	if (r.Method == http.MethodGet || r.Method == http.MethodHead) && r.ContentLength == 0 && r.Header["Upgrade"] == nil {
		ask.Path = r.URL.Path
	}
	return ask
}

func isHealthCheck(ask Ask, release app.Release) bool {
	return ask.Wake == app.Web && release.HealthPath != "" && ask.Path == release.HealthPath
}

// Responded tells the stack the status of the app's response. The platform does not vouch
// for a sleeping app that failed its last health check.
func (p *Pass) Responded(status int) {
	p.reportWake()
	if p.quiet {
		p.session.unwell.Store(!app.PassesHealthCheck(status))
	}
}

// failure says why the stack is failing, if it is. A failure from before its sleep stands until the app has run.
func (s *session) failure(state ledger.State) string {
	inherited := state.Failure
	if instance := s.running(); instance != nil {
		parts := instance.Parts()
		for _, name := range app.Parts {
			if failure := parts[name].Failure; failure != "" {
				line, _, _ := strings.Cut(failure, "\n")
				return strings.ToValidUTF8(fmt.Sprintf("%.300s", line), "?") // it goes into the log, as CBOR text
			}
		}
		if parts[app.Web].Origin != "" {
			inherited = ""
		}
	}
	if inherited == "" && s.unwell.Load() {
		return "it failed its last health check"
	}
	return inherited
}
