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
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// passNames hands a domain back and forth between two apps of its own, and gives the name of
// the one that has just lost it to a new app. After each step it asks who answers.
func (d *driver) passNames(ctx context.Context, random *rand.Rand) {
	domain := fmt.Sprintf("chaos-%d.example", d.opts.Seed)
	from, to := fmt.Sprintf("chaos-%d-a", d.opts.Seed), fmt.Sprintf("chaos-%d-b", d.opts.Seed)
	repeat(ctx, random, d.opts.ChoresEvery, func(ctx context.Context) {
		api, release := Pick(random, d.nodes).api, strconv.FormatInt(d.lastID.Add(1), 10)
		err := d.point(ctx, d.host(to), release, func() error {
			if err := d.destroy(ctx, random, api, to); err != nil {
				return err
			}
			return d.afterCut(ctx, random, func(ctx context.Context) error {
				_, err := api.Deploy(ctx, to, client.Change{Code: d.code, SetEnv: map[string]string{witness.ReleaseVariable: release}}, io.Discard)
				return err
			})
		})
		handOver := d.handOver
		if d.opts.has(Domains) {
			handOver = Pick(random, []func(context.Context, *rand.Rand, trade) error{d.handOver, d.inherit, d.snatch})
		}
		if err == nil && d.point(ctx, domain, release, func() error { return handOver(ctx, random, trade{api, domain, from, to}) }) == nil {
			from, to = to, from
		}
	})
}

// trade is a domain on its way from one app to another.
type trade struct {
	api              *client.Client
	domain, from, to string
}

func (t trade) add(ctx context.Context) error { return t.api.AddDomain(ctx, t.to, t.domain) }

func (t trade) remove(ctx context.Context) error {
	held, err := t.api.Domains(ctx, t.from)
	if slices.Contains(held, t.domain) {
		err = t.api.RemoveDomain(ctx, t.from, t.domain)
	}
	if isNotFound(err) {
		return nil
	}
	return err
}

// handOver adds the domain once its removal has returned.
func (d *driver) handOver(ctx context.Context, random *rand.Rand, t trade) error {
	if err := d.afterCut(ctx, random, t.remove); err != nil {
		return err
	}
	return d.afterCut(ctx, random, t.add)
}

// inherit frees the domain by destroying its holder, which every node has just served there.
func (d *driver) inherit(ctx context.Context, random *rand.Rand, t trade) error {
	d.whoAnswers(ctx, t.domain)
	if err := d.destroy(ctx, random, t.api, t.from); err != nil {
		return err
	}
	return d.afterCut(ctx, random, t.add)
}

// snatch asks for the domain again and again while it is being removed.
func (d *driver) snatch(ctx context.Context, random *rand.Rand, t trade) error {
	d.whoAnswers(ctx, t.domain)
	var removal error
	removed := make(chan struct{})
	go func() {
		defer close(removed)
		removal = t.remove(ctx)
	}()
	for {
		isLast := wait.Closed(removed)
		err := d.afterCut(ctx, random, t.add)
		if err == nil {
			return nil // the removal's own wait would hide what visitors get now
		} else if isLast {
			return errors.Join(removal, err)
		}
		wait.For(ctx, 10*time.Millisecond)
	}
}

// destroy also succeeds if there is no such app.
func (d *driver) destroy(ctx context.Context, random *rand.Rand, api *client.Client, name string) error {
	err := d.afterCut(ctx, random, func(ctx context.Context) error { return api.Destroy(ctx, name) })
	if isNotFound(err) {
		return nil
	}
	return err
}

// noRelease is who answers at a host that no app has.
const noRelease = "none"

// point records a change that makes a host lead to a release, and which ones then answered there.
func (d *driver) point(ctx context.Context, host, release string, change func() error) error {
	order := &history.Order{Verb: history.Point, Target: host, Release: release}
	return d.order(order, func() error {
		err := change()
		if err == nil {
			order.Answered = d.whoAnswers(ctx, host)
		}
		return err
	})
}

func (d *driver) whoAnswers(ctx context.Context, host string) (releases []string) {
	for _, via := range d.nodes {
		var reply witness.Reply
		response, body, err := d.post(ctx, via, host, witness.CallPath, witness.Request{Op: witness.CacheRead})
		if err == nil && json.Unmarshal(body, &reply) == nil {
			releases = append(releases, reply.Release)
		} else if err == nil && response.StatusCode == http.StatusNotFound {
			releases = append(releases, noRelease)
		}
	}
	return releases
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == http.StatusNotFound
}
