package stack

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/wait"
)

// keptWakes is how many wakes a node remembers, over all its stacks.
const keptWakes = 256

// lull is longer than a held request takes to reach a part that was woken for it.
const lull = time.Second

// Wake is the trace of one wake.
type Wake struct {
	ID    app.ID    `json:"id"`
	Cause string    `json:"cause"`
	Began time.Time `json:"began"`
	// Claim is how long the activation took to commit. The parts are rebuilt meanwhile.
	Claim time.Duration `json:"claim_ns"`
	// Took is the time until the first response's header, a tunnel's opening or a command's start. It is zero until then.
	Took  time.Duration                `json:"took_ns,omitempty"`
	Parts map[app.Part]host.PartStatus `json:"parts"`
}

func (s *session) trace(instance Instance) Wake {
	wake := Wake{ID: s.id, Cause: s.cause, Began: s.began, Parts: instance.Parts()}
	if wait.Closed(s.claimed) {
		wake.Claim = s.claimTook
	}
	return wake
}

// headers describes the parts that came up after since, for Tidewell-Wake and Server-Timing.
func (w Wake) headers(since time.Time) (origin, timing string) {
	var metrics []string
	for _, name := range app.Parts {
		part := w.Parts[name]
		if part.Origin == "" || part.Ready.Before(since) {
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
			timing += fmt.Sprintf(`, %s;desc="bytes=%d faults=%d"`, metric(string(name)+"-faults", part.FaultTime), part.BytesRead, part.Faults)
		}
	}
	return strings.TrimPrefix(timing, ", ")
}

func metric(name string, took time.Duration) string {
	return fmt.Sprintf("%s;dur=%.2f", name, took.Seconds()*1000)
}

// endedBy completes a session's trace at its first answer, which part gave at now to someone who had asked at asked.
func (w Wake) endedBy(cause string, part app.Part, retried bool, asked, now time.Time) Wake {
	status := w.Parts[part]
	if cause != w.Cause || retried { // the claim was not for this start, and may be long ago
		w.Cause, w.Began, w.Claim = cause, status.Asked, 0
	}
	if asked.Sub(status.Ready) > lull { // whoever woke it has left
		now = status.Ready
	}
	w.Took = now.Sub(w.Began)
	return w
}

// reportWake records the wake, if this is the session's first answer.
func (p *Pass) reportWake() {
	s := p.session
	s.reported.Do(func() {
		if s.cause != causeDeploy {
			s.manager.recordWake(s.trace(p.instance).endedBy(p.cause, p.part, s.retried.Load(), p.asked, time.Now()))
		}
	})
}

func (m *Manager) recordWake(wake Wake) {
	m.mu.Lock()
	m.wakes = append(m.wakes[max(0, len(m.wakes)+1-keptWakes):], wake)
	m.mu.Unlock()
	if m.OnWake != nil {
		m.OnWake(wake)
	}
}

// RecentWakes returns the node's latest wakes, oldest first.
func (m *Manager) RecentWakes() []Wake {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.wakes)
}

func (m *Manager) lastWake(id app.ID) *Wake {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, wake := range slices.Backward(m.wakes) {
		if wake.ID == id {
			return &wake
		}
	}
	return nil
}
