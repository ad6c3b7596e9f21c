package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/front/proxy"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/stack/usage"
)

// readBills is the only visitor of one more app, and so knows what its usage must say.
func (d *driver) readBills(ctx context.Context, random *rand.Rand) {
	name, isDeployed := fmt.Sprintf("chaos-%d-billed", d.opts.Seed), false
	var counted history.Bill
	repeat(ctx, random, d.opts.Idle, func(ctx context.Context) {
		if !isDeployed {
			_, deploy := d.newDeploy(Pick(random, d.nodes), &stack{name: name}, client.Change{Code: d.code, Idle: &d.opts.Idle})
			isDeployed = deploy(ctx) == nil
			return
		}
		d.runUp(ctx, random, name, &counted)
		if random.IntN(3) == 0 {
			return // so that some counts go by a seal, or are lost
		}
		bill := counted
		bill.Start = history.Now()
		found, err := Pick(random, d.nodes).api.Usage(ctx, name, usage.Window{Since: time.Unix(0, 0)}, "")
		if bill.End = history.Now(); err == nil && !found.Unconfirmed {
			bill.Requests, bill.AwakeSeconds, bill.CPUSeconds = found.Total.Requests, found.Total.AwakeSeconds, found.Total.CPUSeconds
			d.record.Add(history.Entry{Bill: &bill})
		}
	})
}

func (d *driver) runUp(ctx context.Context, random *rand.Rand, name string, counted *history.Bill) {
	for range random.IntN(10) {
		switch response, _, err := d.post(ctx, Pick(random, d.nodes), d.host(name), "/billed", nil); {
		case err == nil && response.Header.Get(proxy.ErrorHeader) == "":
			counted.Answered++
		case err != nil || response.StatusCode != http.StatusServiceUnavailable:
			counted.Doubtful++
		}
	}
}
