package proxy

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/route"
	"tidewell/internal/front/upstream"
	"tidewell/internal/stack"
)

// exchange is one request and its response, on the entry or on the home.
type exchange struct {
	w       http.ResponseWriter
	r       *http.Request
	began   time.Time
	queued  time.Duration // in the kernel, before it began
	upload  time.Duration // of a held body, also before it began
	stall   time.Duration // how long its answer may wait for a processor
	name    string        // of the app
	aimedAt app.ID        // the stack that its domain led to, if it has one
	ask     stack.Ask
	caller  upstream.Caller
	seated  bool   // in the lobby
	party   *party // its app's, while it is open in the lobby
	company int    // the app's other open requests, as it entered
	// forEntry says that w leads to another node's proxy, not to the client.
	forEntry   bool
	streamed   *streamedBody // nil if the body is held, or there is none
	connection []string      // the client's Connection header
	bodySpent  bool          // the entry has begun to send its body to a home

	wake, timing string
	output       output
	tally        tally

	// On the home only: how long the entry has held the request, and for what kind of wake.
	atEntry   time.Duration
	entryWake string

	// Once the response's body has been passed on.
	lacks      ending
	trailer    http.Header
	endedEarly bool

	// On the entry only.
	client  *client // nil for HTTP/2
	overdue bool    // it is too late to refuse
	// metHandOver says that it has been kept waiting by a planned hand-over.
	metHandOver atomic.Bool
	home        *route.Home
	observe     func(Observation)
}

// noteWake adds a wait to what the response will report. One cold start makes it cold.
func (x *exchange) noteWake(origin, timing string) {
	if origin != "" && x.wake != "cold" {
		x.wake = origin
	}
	if timing == "" {
		return
	}
	known := strings.Split(x.timing, ", ")
	steps := slices.DeleteFunc(strings.Split(timing, ", "), func(step string) bool { return slices.Contains(known, step) })
	x.timing = strings.TrimPrefix(strings.Join(append(known, steps...), ", "), ", ")
}

func (x *exchange) report(outcome Outcome) {
	if x.observe != nil {
		x.observe(Observation{App: x.name, Outcome: outcome, Wake: x.wake, Waited: time.Since(x.began)})
	}
}
