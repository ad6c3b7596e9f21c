package chaos

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/stack/usage"
)

// comeAndGo deploys, visits and destroys an account's only app, over and over. Each deploy sets a variable of its own, by which the audit must name it.
func (d *driver) comeAndGo(ctx context.Context, random *rand.Rand) {
	name, owner := fmt.Sprintf("chaos-%d-audited", d.opts.Seed), d.audited
	counted, effects := history.Bill{Account: owner.Name}, map[string]bool{}
	repeat(ctx, random, time.Second, func(ctx context.Context) {
		mark, via := fmt.Sprint("TURN_", d.lastID.Add(1)), Pick(random, d.nodes).api.For(owner.ID)
		_ = d.order(&history.Order{Verb: history.Own, Target: owner.Name}, func() error {
			_, err := via.Deploy(ctx, name, client.Change{Code: d.code, SetEnv: map[string]string{mark: ""}}, io.Discard)
			return err
		})
		releases, _ := Pick(random, owner.via).Releases(ctx, name) // also a deploy that seemed to fail may be there
		for _, release := range releases {
			for variable := range release.Env {
				effects[variable] = true
			}
		}
		d.runUp(ctx, random, name, &counted)
		if random.IntN(2) == 0 {
			d.readAccountBill(ctx, random, counted)
		}
		_ = d.order(&history.Order{Verb: history.Own, Target: owner.Name}, func() error { return d.destroy(ctx, random, Pick(random, owner.via), name) })
		d.readAccountBill(ctx, random, counted)
		d.readAudit(ctx, random, effects)
	})
}

func (d *driver) readAccountBill(ctx context.Context, random *rand.Rand, bill history.Bill) {
	bill.Start = history.Now()
	found, err := Pick(random, d.audited.via).AccountUsage(ctx, bill.Account, usage.Window{Since: time.Unix(0, 0)}, "")
	if bill.End = history.Now(); err == nil && !found.Unconfirmed {
		exact := func(seconds float64) float64 { return math.Round(seconds*1e6) / 1e6 } // whatever the order of the sum
		bill.Requests, bill.AwakeSeconds, bill.CPUSeconds = found.Total.Requests, exact(found.Total.AwakeSeconds), exact(found.Total.CPUSeconds)
		d.record.Add(history.Entry{Bill: &bill})
	}
}

func (d *driver) readAudit(ctx context.Context, random *rand.Rand, effects map[string]bool) {
	order := &history.Order{Verb: history.ReadAudit, Target: d.audited.Name}
	_ = d.order(order, func() error {
		found, err := Pick(random, d.audited.via).Audit(ctx, client.AuditQuery{Account: d.audited.Name})
		if err != nil || found.Lacks != "" {
			return err
		}
		named := map[string]bool{}
		for _, line := range found.Items {
			named[line.Details["set"]] = true
		}
		for mark := range effects {
			if order.Sought++; !named[mark] {
				order.Unaudited = append(order.Unaudited, mark)
			}
		}
		return nil
	})
}
