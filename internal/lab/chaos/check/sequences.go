package check

import (
	"fmt"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// checkSequences wants no number to come twice, and no sequence to be behind its rows after a crash, a rewind, a fork or a restore.
func checkSequences(r *run, v *Verdict) {
	for _, stack := range r.Stacks {
		for _, calls := range groupBy(r.byStack[stack], func(c *history.Call) (int64, bool) { return c.Key, c.Op == witness.Draw && c.Acknowledged() }) {
			v.Cases += checkNeverBack(calls, v)
		}
		if audit := r.Audits[stack]; audit != nil {
			for _, how := range audit.Behind {
				v.violate("%s: %s", stack, how)
			}
		}
	}
	looks := 0
	for _, s := range r.Steps {
		if isLook(s) {
			looks++
			for _, how := range s.Seen.Behind {
				v.violate("the look of %v: %s", s.Start, how)
			}
		}
	}
	v.Evidence = fmt.Sprintf("numbers from sequences that are made and altered meanwhile; %d looks at the app that is rewound, and at its copies", looks)
}
