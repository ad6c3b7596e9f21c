package check

import (
	"slices"
	"strings"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// checkFullVolumes wants back all that a volume accepted as it was filled.
func checkFullVolumes(r *run, v *Verdict) {
	v.Evidence = "times that a stack filled both its volumes and read them back"
	for _, c := range r.Calls {
		if c.Op == witness.Fill && c.Acknowledged() {
			v.Cases++
		}
		if c.Reply != nil && c.Reply.Dropped != "" {
			v.violate("%s: %s", describe(c), c.Reply.Dropped)
		}
	}
}

// metFullVolume reports whether a call was refused room while another request was filling its stack's volumes.
func (r *run) metFullVolume(c *history.Call) bool {
	problem := c.Error
	if c.Reply != nil {
		problem += c.Reply.Error
	}
	return strings.Contains(problem, witness.NoSpace) && slices.ContainsFunc(r.byStack[c.Stack], func(fill *history.Call) bool {
		return fill != c && fill.Op == witness.Fill && c.Overlaps(history.Span{Start: fill.Start, End: fill.End.Add(aftermath)})
	})
}
