package check

import "tidewell/internal/lab/chaos/history"

// checkUsage lets a fault lose the counts since the last bill, and nothing else.
func checkUsage(r *run, v *Verdict) {
	v.Evidence = "bills that were compared with the last, and with their client's count"
	latest := map[string]*history.Bill{}
	for _, bill := range r.Bills {
		last := latest[bill.Account]
		if latest[bill.Account] = bill; last == nil {
			continue
		}
		between := history.Span{Start: last.Start, End: bill.End}
		switch v.Cases++; {
		case bill.Requests < last.Requests || bill.AwakeSeconds < last.AwakeSeconds || bill.CPUSeconds < last.CPUSeconds:
			v.violate("%v: the bill has shrunk from %+v to %+v", bill.Start, *last, *bill)
		case bill.Requests > bill.Answered+bill.Doubtful:
			v.violate("%v: %d requests are billed, of at most %d", bill.Start, bill.Requests, bill.Answered+bill.Doubtful)
		case bill.Requests-last.Requests < bill.Answered-last.Answered && !r.disturbed(between, history.Restart, history.KillPart):
			v.violate("%v: %d more requests are billed, of %d", bill.Start, bill.Requests-last.Requests, bill.Answered-last.Answered)
		}
	}
}
