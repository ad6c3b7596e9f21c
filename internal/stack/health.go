package stack

import (
	"net/http"

	"tidewell/internal/app"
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
