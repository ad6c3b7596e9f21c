package bench

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/report"
)

// clockSlack is how far the machines' clocks may differ.
const clockSlack = 2 * time.Second

func (f *shareRun) nodeAt(addr string) string {
	if i := slices.IndexFunc(f.nodes, func(n client.Node) bool { return n.HTTP == addr }); i >= 0 {
		return f.nodes[i].Name
	}
	return ""
}

// askWay completes a wake's way from the replicas' own records. It follows the next requests, which it would disturb.
func (f *shareRun) askWay(ctx context.Context, s *stack, wake report.Sample) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	wakes, _ := f.api.Wakes(ctx, s.name)
	ran := wakeWithin(wakes, wake.Span())
	wake.Way.Node, wake.Way.Why = ran.Node, ran.Why
}

// wakeWithin returns the first wake that brought an answer, or else the first that was tried. They come newest first.
func wakeWithin(wakes []client.Wake, waited report.Span) (first client.Wake) {
	waited = report.Span{From: waited.From.Add(-clockSlack), To: waited.To.Add(clockSlack)}
	for _, wake := range wakes {
		if waited.Has(wake.Began) && (wake.Failure == "" || first.Node == "" || first.Failure != "") {
			first = wake
		}
	}
	return first
}
