package report

import (
	"fmt"
	"slices"
	"time"

	"tidewell/internal/lab/machine"
)

// stealLead is the time before a wake whose steal a node could have gone by.
const stealLead = 3 * time.Second

// Way names the nodes that had a part in a wake.
type Way struct {
	Round int    `json:"round"`
	Entry string `json:"entry"` // of its slowest request
	Home  string `json:"home"`
	// Node ran it, for the reason Why. They are empty if no node remembers the wake.
	Node     string   `json:"node,omitempty"`
	Why      string   `json:"why,omitempty"`
	Replicas []string `json:"replicas,omitempty"`
}

// Timeline is what the machine of some nodes did throughout a run.
type Timeline struct {
	Nodes []string `json:"nodes"`
	machine.Timeline
}

// stretch has no Length if the node's machine left no readings of that time.
func (r *Report) stretch(node string, span Span) machine.Stretch {
	for _, t := range r.Timelines {
		if slices.Contains(t.Nodes, node) {
			if s := t.Between(span.From, span.To); s.Length > 0 {
				return s
			}
		}
	}
	return machine.Stretch{}
}

func (s Sample) lead() Span { return Span{s.At.Add(-stealLead), s.At} }

// stealOf gives a node's steal before a wake, and during it.
func (r *Report) stealOf(node string, s Sample) string {
	before, during := r.stretch(node, s.lead()), r.stretch(node, s.Span())
	if before.Length == 0 || during.Length == 0 {
		return "?"
	}
	return fmt.Sprintf("%.2f, %.2f", before.StealShare(), during.StealShare())
}
