package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// customer is an account, and its admin's client of each node. Its apps' releases are called by its name and a number.
type customer struct {
	client.Account
	via []*client.Client
}

func (d *driver) signUp(ctx context.Context) error {
	for _, letter := range []string{"a", "b"} {
		c, err := d.newCustomer(ctx, letter)
		if err != nil {
			return err
		}
		d.customers = append(d.customers, c)
	}
	return nil
}

func (d *driver) newCustomer(ctx context.Context, letter string) (c customer, err error) {
	operator := d.nodes[0].api
	if c.Account, err = operator.CreateAccount(ctx, client.NewAccount{Name: fmt.Sprintf("chaos-%d-%s", d.opts.Seed%1e9, letter)}); err != nil {
		return c, err
	}
	secret, err := operator.CreateAccountToken(ctx, c.Name, client.NewToken{Name: "admin", Role: token.Admin})
	for _, n := range d.nodes {
		c.via = append(c.via, client.New(n.API, secret))
	}
	return c, err
}

// orderRecoveries has the directory and the accounts mended while names change hands.
func (d *driver) orderRecoveries(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, 3*time.Second, func(ctx context.Context) {
		order := &history.Order{Verb: history.Recover}
		_ = d.order(order, func() error {
			defer func() { order.Reached = d.whatIsReached(ctx) }()
			return Pick(random, d.nodes).api.Recover(ctx, "", "", io.Discard)
		})
	})
}

// ownedNames are those of an account's app, its fork, and its copy from the archive.
func (d *driver) ownedNames() (name, fork, restored string) {
	name = fmt.Sprintf("chaos-%d-owned", d.opts.Seed)
	return name, name + "-fork", name + "-restored"
}

func (c customer) domain() string { return c.Name + ".example" }

// passOwners has two accounts take turns with the same names. After each step it asks what each of them can reach.
func (d *driver) passOwners(ctx context.Context, random *rand.Rand) {
	turn := 0
	repeat(ctx, random, 2*time.Second, func(ctx context.Context) {
		owner := d.customers[turn%len(d.customers)]
		turn++
		for _, step := range d.stepsOf(owner, random) {
			order := &history.Order{Verb: history.Own, Target: owner.Name}
			if d.order(order, func() error {
				defer func() { order.Reached = d.whatIsReached(ctx) }() // also half a step must give nothing away
				return step(ctx)
			}) != nil {
				return
			}
		}
		d.suspend(ctx, random, owner)
	})
}

func (d *driver) stepsOf(owner customer, random *rand.Rand) []func(context.Context) error {
	name, fork, restored := d.ownedNames()
	operator, admin := Pick(random, d.nodes).api, Pick(random, owner.via)
	var point client.Point
	steps := []func(context.Context) error{
		func(ctx context.Context) error {
			_, err := operator.SetAccountSuspended(ctx, owner.Name, false)
			return errors.Join(err, d.destroy(ctx, random, operator, name), d.destroy(ctx, random, operator, fork), d.destroy(ctx, random, operator, restored))
		},
		func(ctx context.Context) error {
			release := owner.Name + "/" + strconv.FormatInt(d.lastID.Add(1), 10)
			return d.afterCut(ctx, random, func(ctx context.Context) error {
				_, err := operator.For(owner.ID).Deploy(ctx, name, client.Change{Code: d.code, SetEnv: map[string]string{witness.ReleaseVariable: release}}, io.Discard)
				return err
			})
		},
		func(ctx context.Context) error { return operator.For(owner.ID).AddDomain(ctx, name, owner.domain()) },
		func(ctx context.Context) (err error) {
			if point, err = admin.Mark(ctx, name, "owned"); err == nil {
				_, err = admin.Rewind(ctx, name, client.Rewind{To: point.ID}, io.Discard)
			}
			return err
		},
		func(ctx context.Context) error {
			_, err := Pick(random, []*client.Client{operator, admin}).Fork(ctx, fork, client.ForkRequest{From: name})
			return err
		},
	}
	if !d.opts.has(Restores) {
		return steps
	}
	return append(steps, func(ctx context.Context) error {
		for {
			status, err := operator.Status(ctx, name)
			if err == nil && status.Archive != nil && status.Archive.Point >= point.ID {
				_, err = operator.Unarchive(ctx, restored, client.Unarchive{ArchiveSource: client.ArchiveSource{App: name}, ID: status.ID})
				return err
			} else if !wait.For(ctx, 50*time.Millisecond) {
				return errors.Join(ctx.Err(), err)
			}
		}
	})
}

func ownerOf(release string) string {
	owner, _, _ := strings.Cut(release, "/")
	return owner
}

// whatIsReached goes by what the apps were deployed with, and not by whose the cluster says they are.
func (d *driver) whatIsReached(ctx context.Context) (reached []history.Reach) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	name, fork, restored := d.ownedNames()
	for _, c := range d.customers {
		for _, api := range c.via {
			for _, each := range []string{name, fork, restored} {
				releases, _ := api.Releases(ctx, each) // a refusal reaches nothing
				if len(releases) > 0 {
					reached = append(reached, history.Reach{By: c.Name, Through: "its token, at " + each, Owner: ownerOfRelease(releases[len(releases)-1])})
				}
			}
		}
		for _, release := range d.whoAnswers(ctx, c.domain()) {
			if release != noRelease {
				reached = append(reached, history.Reach{By: c.Name, Through: "its domain", Owner: ownerOf(release)})
			}
		}
	}
	return reached
}

func ownerOfRelease(r app.Release) string { return ownerOf(r.Env[witness.ReleaseVariable]) }

// suspend stops the account, and visits its apps through every node for a while. The account's next turn resumes it.
func (d *driver) suspend(ctx context.Context, random *rand.Rand, owner customer) {
	name, fork, _ := d.ownedNames()
	order := &history.Order{Verb: history.Suspend, Target: owner.Name}
	_ = d.order(order, func() error {
		if _, err := Pick(random, d.nodes).api.SetAccountSuspended(ctx, owner.Name, true); err != nil {
			return err
		}
		for range 3 {
			for _, host := range []string{d.host(name), d.host(fork), owner.domain()} {
				order.Visits += len(d.nodes)
				for _, release := range d.whoAnswers(ctx, host) {
					if release != noRelease {
						order.Served++
					}
				}
			}
			wait.For(ctx, 300*time.Millisecond)
		}
		return nil
	})
}
