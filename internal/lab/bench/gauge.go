package bench

import (
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
)

// gauges are read before and after a storm.
type gauges struct {
	ours    machine.Usage // of the nodes, and some stacks
	machine machine.Totals
}

func (r *run) gauge(stacks ...*stack) gauges {
	return gauges{r.cost(stacks...), machine.ReadTotals(r.Dir)}
}

// recordStorm notes what a storm and its traffic have cost, and what disturbed them.
func (r *run) recordStorm(series string, stacks []*stack, before gauges) {
	nodes, after := r.cost().Minus(before.ours), r.gauge(stacks...)
	used, all := after.ours.Minus(before.ours), after.machine.Minus(before.machine)
	if r.recordCost(series+report.Traffic, used, len(stacks)); !r.seesCosts() {
		return
	}
	foreignMB := megabytes(max(all.DiskBytes-used.ReadBytes-used.WrittenBytes, 0))
	r.report.AddFigure(series+report.Traffic+report.NodesCPU, "ms", milliseconds(nodes.CPU)/float64(len(stacks)))
	r.report.AddFigure(series+report.Traffic+report.Resident, "MB", megabytes(used.HeapBytes-nodes.HeapBytes)/float64(len(stacks)))
	r.report.AddFigure(series+report.Steal, "s", all.Steal.Seconds())
	r.report.AddFigure(series+report.Foreign, "MB", foreignMB)
	r.say("%s: took %.1fs of CPU, of the machine's %.1fs; %.2fs of steal, %.0f MB of others' disk traffic",
		series, used.CPU.Seconds(), all.Busy.Seconds(), all.Steal.Seconds(), foreignMB)
}
