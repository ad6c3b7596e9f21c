package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// stored counts how often each request's write is in a stack's database or file.
func stored(audit *history.Audit) map[int64]int {
	times := map[int64]int{}
	if audit != nil {
		for _, row := range audit.Rows {
			times[row.ID]++
		}
		for _, id := range audit.Appended {
			times[id]++
		}
		for _, job := range audit.Jobs {
			times[job.ID]++
		}
	}
	return times
}

func checkDurable(r *run, v *Verdict) {
	appends := 0
	for _, stack := range r.Stacks {
		audit := r.Audits[stack]
		if audit == nil {
			v.violate("%s was never audited: the record is unfinished, or the stack did not come back", stack)
			continue
		}
		if audit.Unsound != "" {
			v.violate("%s fails pg_amcheck: %s", stack, audit.Unsound)
		}
		for _, row := range audit.Rows {
			if row.Damaged {
				v.violate("%s: the row of #%d is damaged", stack, row.ID)
			}
		}
		times := stored(audit)
		for _, c := range r.byStack[stack] {
			if !c.Acknowledged() || c.Op != witness.Write && c.Op != witness.Append {
				continue
			}
			if v.Cases++; c.Op == witness.Append {
				appends++
			}
			if times[c.ID] == 0 {
				v.violate("%s: acknowledged, and lost", describe(c))
			}
		}
	}
	v.Evidence = fmt.Sprintf("acknowledged writes sought in the audit: %d rows, %d synced appends to /data", v.Cases-appends, appends)
}

// checkOneWriter looks for a fork: two writes that each continued from the same value.
func checkOneWriter(r *run, v *Verdict) {
	v.Evidence = "values of counters, each of which must come from one write"
	for _, stack := range r.Stacks {
		writer := map[[2]int64]int64{}
		note := func(key, count, id int64) {
			if other, taken := writer[[2]int64{key, count}]; taken && other != id {
				v.violate("%s: writes #%d and #%d both took counter %d to %d", stack, other, id, key, count)
			}
			writer[[2]int64{key, count}] = id
		}
		for _, c := range r.byStack[stack] {
			if c.Op.UsesDB() && c.Acknowledged() && c.Reply.Count > 0 {
				note(c.Key, c.Reply.Count, c.Reply.Last)
			}
		}
		if audit := r.Audits[stack]; audit != nil {
			for _, row := range audit.Rows {
				note(row.Key, row.Count, row.ID)
			}
		}
		v.Cases += len(writer)
	}
}

func checkLinearizable(r *run, v *Verdict) {
	searched := 0
	for _, stack := range r.Stacks {
		audit, rows := r.Audits[stack], map[int64]witness.Row{}
		if audit != nil {
			for _, row := range audit.Rows {
				rows[row.ID] = row
			}
		}
		for key, calls := range groupBy(r.byStack[stack], func(c *history.Call) (int64, bool) { return c.Key, c.Op.UsesDB() }) {
			before := len(v.Violations)
			v.Cases += checkNeverBack(calls, v)
			if audit == nil {
				continue
			}
			// The plain check names the calls at fault. The search adds what that cannot see:
			// values out of nowhere, and writes whose clients never heard the outcome.
			if searched++; !porcupine.CheckOperations(counterModel, operations(calls, rows)) && len(v.Violations) == before {
				v.violate("%v %s: the history of counter %d has no linearization", calls[0].Start, stack, key)
			}
		}
	}
	v.Evidence = fmt.Sprintf("database reads and writes, in %d histories given to porcupine", searched)
}

// checkNeverBack takes the calls on one counter, in the order of their starts. Each must
// find at least the value of every call that had ended before. It returns how many it judged.
func checkNeverBack(calls []*history.Call, v *Verdict) int {
	calls = slices.DeleteFunc(slices.Clone(calls), func(c *history.Call) bool { return !c.Acknowledged() })
	ended := slices.SortedFunc(slices.Values(calls), func(a, b *history.Call) int { return cmp.Compare(a.End, b.End) })
	var highest *history.Call
	for _, c := range calls {
		for ; len(ended) > 0 && ended[0].End < c.Start; ended = ended[1:] {
			if highest == nil || ended[0].Reply.Count > highest.Reply.Count {
				highest = ended[0]
			}
		}
		found := c.Reply.Count
		if c.Op == witness.Write || c.Op == witness.CacheWrite || c.Op == witness.Append || c.Op == witness.Transact || c.Op == witness.Draw {
			found--
		}
		if highest != nil && found < highest.Reply.Count {
			v.violate("%s, after %s", describe(c), describe(highest))
		}
	}
	return len(calls)
}

// counter is the model's state. It includes how many reads of its value have been placed,
// which leaves the search one way to go where it would otherwise try every subset of the
// reads that one wake held. No linearization is lost: see the journal.
type counter struct {
	count, last int64
	reads       int
}

// step is an operation, as the state that it needs and the one that it leaves.
type step struct {
	write       bool
	count, last int64
	readsBefore int
}

var counterModel = porcupine.Model{
	Init: func() any { return counter{} },
	Step: func(state, input, _ any) (bool, any) {
		now, s := state.(counter), input.(step)
		if s.write {
			return s.count == now.count+1 && s.readsBefore == now.reads, counter{s.count, s.last, 0}
		}
		return now == counter{s.count, s.last, s.readsBefore}, counter{s.count, s.last, now.reads + 1}
	},
}

// operations turns one counter's calls into porcupine's. A write with no answer counts if
// its row exists, and may have taken effect at any time after it was sent.
func operations(calls []*history.Call, rows map[int64]witness.Row) (ops []porcupine.Operation) {
	reads := map[int64]int{}
	add := func(c *history.Call, s step, end history.Time) {
		ops = append(ops, porcupine.Operation{Input: s, Call: int64(c.Start), Return: int64(end)})
	}
	for _, c := range calls {
		if c.Op == witness.Read && c.Acknowledged() {
			add(c, step{false, c.Reply.Count, c.Reply.Last, reads[c.Reply.Count]}, c.End)
			reads[c.Reply.Count]++
		}
	}
	for _, c := range calls {
		if row, exists := rows[c.ID]; c.Op == witness.Write && c.Acknowledged() {
			add(c, step{true, c.Reply.Count, c.ID, reads[c.Reply.Count-1]}, c.End)
		} else if exists {
			add(c, step{true, row.Count, c.ID, reads[row.Count-1]}, math.MaxInt64)
		}
	}
	return ops
}
