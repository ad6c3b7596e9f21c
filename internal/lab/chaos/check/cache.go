package check

import (
	"cmp"
	"fmt"
	"slices"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// life is the calls that one boot of an app answered, or a cache from one time that it was empty to the next.
type life struct {
	calls                     []*history.Call
	firstAnswered, lastToSend *history.Call
}

// lives returns those that key tells apart, in the order in which clients first saw them.
func lives(calls []*history.Call, key func(*history.Call) (int64, bool)) (all []life) {
	for _, calls := range groupBy(calls, key) {
		first := slices.MinFunc(calls, func(a, b *history.Call) int { return cmp.Compare(a.End, b.End) })
		all = append(all, life{calls, first, calls[len(calls)-1]})
	}
	slices.SortFunc(all, func(a, b life) int { return cmp.Compare(a.firstAnswered.End, b.firstAnswered.End) })
	return all
}

func fillings(calls []*history.Call) []life {
	return lives(calls, func(c *history.Call) (int64, bool) {
		if !c.Op.UsesCache() || !c.Acknowledged() {
			return 0, false
		}
		return c.Reply.Filling, true
	})
}

func checkCacheOrder(r *run, v *Verdict) {
	v.Evidence = "cache reads and writes"
	for _, stack := range r.Stacks {
		all := fillings(r.byStack[stack])
		for i, f := range all {
			v.Cases += checkNeverBack(f.calls, v)
			for _, same := range groupBy(f.calls, func(c *history.Call) (int64, bool) { return c.Reply.Count, c.Op == witness.CacheWrite }) {
				if len(same) > 1 {
					v.violate("%s, and so did %s", describe(same[1]), describe(same[0]))
				}
			}
			for _, later := range all[i+1:] {
				if f.firstAnswered.End < later.lastToSend.Start && later.firstAnswered.End < f.lastToSend.Start {
					v.violate("%s, from a cache that had been emptied before %s", describe(f.lastToSend), describe(later.firstAnswered))
				}
			}
		}
	}
}

// checkCacheKept lets only a crash or a takeover empty a cache: no sleep, deploy, drain or orderly restart may.
func checkCacheKept(r *run, v *Verdict) {
	emptied := 0
	for _, stack := range r.Stacks {
		all := fillings(r.byStack[stack])
		emptied += max(0, len(all)-1)
		v.Cases += wakesWithin(r.byStack[stack], all)
		r.findUnexcusedEnds(all, v, "the cache is empty", nil, history.Restart, history.Reboot, history.Stall)
	}
	v.Evidence = fmt.Sprintf("wakes from images that kept the cache; it was emptied %d times", emptied)
}

// checkCacheDurable lets nothing empty a durable cache. The loss of its last writes is for checkCacheOrder to find.
func checkCacheDurable(r *run, v *Verdict) {
	v.Evidence = "faults that a durable cache lasted through"
	if !r.DurableCaches {
		return
	}
	for _, stack := range r.Stacks {
		all := fillings(r.byStack[stack])
		for i, f := range all {
			if i > 0 {
				v.violate("%s: the cache has lost its keys since %s", describe(f.firstAnswered), describe(all[i-1].lastToSend))
			}
			for _, fault := range r.around(stack).Faults {
				if f.firstAnswered.End < fault.Start && fault.Start < f.lastToSend.Start {
					v.Cases++
				}
			}
		}
	}
}

// checkTransactions wants all of a transaction applied or none, and a durable cache to keep each one.
func checkTransactions(r *run, v *Verdict) {
	v.Evidence = "transactions in a cache"
	for _, calls := range groupBy(r.Calls, func(c *history.Call) (string, bool) { return c.Stack, c.Op == witness.Transact && c.Acknowledged() }) {
		v.Cases += len(calls)
		if at := slices.IndexFunc(calls, func(c *history.Call) bool { return c.Reply.Count != c.Reply.Twin }); at >= 0 {
			v.violate("%s, but its twin is %d: half of a transaction was applied", describe(calls[at]), calls[at].Reply.Twin)
		}
		if r.DurableCaches {
			checkNeverBack(calls, v)
		}
	}
}

// findUnexcusedEnds reports each life that gave way to the next with no excuse, and no fault but the harmless ones.
func (r *run) findUnexcusedEnds(all []life, v *Verdict, symptom string, excuses []history.Span, harmless ...history.Kind) {
	for i := 1; i < len(all); i++ {
		last, first := all[i-1].lastToSend, all[i].firstAnswered
		between := history.Span{Start: min(last.Start, first.Start), End: first.End}
		if !r.around(first.Stack).disturbed(between, harmless...) && !slices.ContainsFunc(excuses, between.Overlaps) {
			v.violate("%s: %s, with no fault since %s", describe(first), symptom, describe(last))
		}
	}
}

// wakesWithin counts the wakes from images that a life lasted through.
func wakesWithin(calls []*history.Call, all []life) (count int) {
	for _, c := range wakes(calls, "image") {
		if slices.ContainsFunc(all, func(l life) bool { return l.firstAnswered.End < c.Start && c.End < l.lastToSend.Start }) {
			count++
		}
	}
	return count
}

// wakes returns the first answered request of each wake of a kind.
func wakes(calls []*history.Call, kind string) (first []*history.Call) {
	var heldUntil history.Time
	for _, c := range calls {
		if c.Wake == kind && c.Acknowledged() {
			if c.Start > heldUntil {
				first = append(first, c)
			}
			heldUntil = max(heldUntil, c.End)
		}
	}
	return first
}
