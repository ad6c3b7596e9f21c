package check

import (
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// checkFileOrder finds a file in /data that was shorter, even for a moment, than a synced append had left it.
func checkFileOrder(r *run, v *Verdict) {
	v.Evidence = "synced appends to /data, each of which must land behind the earlier ones"
	for _, appends := range groupBy(r.Calls, func(c *history.Call) (string, bool) { return c.Stack, c.Op == witness.Append }) {
		v.Cases += checkNeverBack(appends, v)
	}
}
