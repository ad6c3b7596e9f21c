package stack

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
)

// Wake is the trace of one wake.
type Wake struct {
	ID    app.ID    `json:"id"`
	Epoch uint64    `json:"epoch"`
	Cause string    `json:"cause"`
	Began time.Time `json:"began"`
	// Why says how the epoch came to this node.
	Why Why `json:"why"`
	// Claim is how long the activation took to commit. The parts are rebuilt meanwhile.
	Claim time.Duration `json:"claim_ns"`
	// Took is the time until the first response's header, a tunnel's opening or a command's start.
	Took time.Duration `json:"took_ns,omitempty"`
	// Failure says why none of those has come. Took is then only how long it was awaited.
	Failure string                       `json:"failure,omitempty"`
	Parts   map[app.Part]host.PartStatus `json:"parts"`
}

// Why is how a node came to run a stack.
type Why string

// The ways.
const (
	AtHome Why = "home"
	// NoBetter means that the home expected a delay, and the standby declined the offer.
	NoBetter   Why = "home, standby no better"
	Offered    Why = "offered"
	HandedOver Why = "handed over"
	TakenOver  Why = "takeover"
)

func (s *session) why() Why {
	switch ask, owner := s.firstAsk, s.Before.Owner; {
	case ask.isOffer:
		return Offered
	case ask.wasDeclined:
		return NoBetter
	case owner == s.manager.self || owner == 0:
		return AtHome
	case ask.HandedOver:
		return HandedOver
	}
	return TakenOver
}

func (s *session) trace(instance Instance) Wake {
	wake := Wake{ID: s.ID, Cause: s.cause, Began: s.Began, Why: s.why(), Parts: instance.Parts()}
	wake.Epoch, wake.Claim = s.Claimed()
	return wake
}

// headers describes the parts that came up after since, for Tidewell-Wake and Server-Timing.
func (w Wake) headers(since time.Time) (origin, timing string) {
	var metrics []string
	for _, name := range app.Parts {
		part := w.Parts[name]
		if part.Origin == "" || part.Relieved || part.Ready.Before(since) {
			continue
		}
		if origin != string(host.FromBoot) {
			origin = string(part.Origin)
		}
		metrics = append(metrics, fmt.Sprintf(`%s;desc="%s"`, metric(string(name), part.Ready.Sub(part.Asked)), part.Origin))
		for _, phase := range part.Phases {
			metrics = append(metrics, metric(string(name)+"-"+phase.Name, phase.Took))
		}
	}
	if origin != "" && w.Began.Add(w.Claim).After(since) {
		metrics = slices.Insert(metrics, 0, metric("claim", w.Claim))
	}
	return origin, strings.Join(metrics, ", ")
}

// paging appends to a Server-Timing value what each part's image has cost so far.
func (w Wake) paging(timing string) string {
	for _, name := range app.Parts {
		if part := w.Parts[name]; part.BytesRead > 0 {
			timing += fmt.Sprintf(`, %s;desc="bytes=%d faults=%d all=%d slow=%d"`,
				metric(string(name)+"-faults", part.FaultTime), part.BytesRead, part.Faults, part.AllFaults, part.SlowFaults)
		}
	}
	return strings.TrimPrefix(timing, ", ")
}

func metric(name string, took time.Duration) string {
	return fmt.Sprintf("%s;dur=%.2f", name, took.Seconds()*1000)
}
