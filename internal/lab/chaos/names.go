package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/user/client"
)

// passNames hands a domain back and forth between two apps of its own, and gives the name of
// the one that has just lost it to a new app. After each step it asks who answers.
func (d *driver) passNames(ctx context.Context, random *rand.Rand) {
	domain := fmt.Sprintf("chaos-%d.example", d.opts.Seed)
	from, to := fmt.Sprintf("chaos-%d-a", d.opts.Seed), fmt.Sprintf("chaos-%d-b", d.opts.Seed)
	repeat(ctx, random, d.opts.ChoresEvery, func(ctx context.Context) {
		api, release := Pick(random, d.nodes).api, strconv.FormatInt(d.lastID.Add(1), 10)
		renewed := d.point(ctx, d.host(to), release, func() error {
			if err := api.Destroy(ctx, to); err != nil && !isNotFound(err) {
				return err
			}
			_, err := api.Deploy(ctx, to, client.Change{Code: d.code, SetEnv: map[string]string{witness.ReleaseVariable: release}}, io.Discard)
			return err
		})
		moved := renewed && d.point(ctx, domain, release, func() error {
			held, err := api.Domains(ctx, from)
			if slices.Contains(held, domain) {
				err = api.RemoveDomain(ctx, from, domain)
			}
			if err != nil && !isNotFound(err) {
				return err
			}
			return api.AddDomain(ctx, to, domain)
		})
		if moved {
			from, to = to, from
		}
	})
}

// point records a change that makes a host lead to a release, and which ones then answered there.
func (d *driver) point(ctx context.Context, host, release string, change func() error) bool {
	order := &history.Order{Verb: history.Point, Target: host, Release: release}
	return d.order(order, func() error {
		if err := change(); err != nil {
			return err
		}
		for _, via := range d.nodes {
			var reply witness.Reply
			response, body, err := d.post(ctx, via, host, witness.CallPath, witness.Request{Op: witness.CacheRead})
			if err == nil && json.Unmarshal(body, &reply) == nil {
				order.Answered = append(order.Answered, reply.Release)
			} else if err == nil && response.StatusCode == http.StatusNotFound {
				order.Answered = append(order.Answered, "none")
			}
		}
		return nil
	}) == nil
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == http.StatusNotFound
}
