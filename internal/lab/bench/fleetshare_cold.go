package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/machine"
)

// lastEviction is how long before a wake its files are dropped from the page cache once more, on every machine.
const lastEviction = time.Second

// sleeperNews is what a machine tells the others before a round: when it wakes a sleeper, or why its replica of one is not cold.
type sleeperNews struct {
	ID      app.ID
	Due     time.Duration `json:",omitempty"`
	NotCold string        `json:",omitempty"`
}

// awaitSleepers returns once the sleepers of all machines are asleep, at their first homes if they can be, or says why one of this machine's is not.
func (f *shareRun) awaitSleepers(ctx context.Context) (unready map[app.ID]error, _ error) {
	failures, unready := make([]error, len(f.sleepers)), map[app.ID]error{}
	_ = forAll(indexes(len(f.sleepers)), len(f.sleepers), func(i int) error {
		failures[i] = f.awaitSleeper(ctx, f.sleepers[i], f.nodes[f.homes[i/f.Stacks]].Name)
		return nil
	})
	for i, s := range f.sleepers {
		unready[s.id] = failures[i]
	}
	f.say("%d sleepers have had their time", len(f.sleepers))
	_, err := f.shareSetting.meet(ctx)
	return unready, err
}

func (f *shareRun) awaitSleeper(ctx context.Context, s *stack, home string) error {
	if err := f.refill(ctx, s); err != nil {
		return err
	}
	if err := sleepUntil(ctx, time.Now().Add(s.timer-s.unusedFor())); err != nil {
		return err
	}
	if err := errors.Join(f.awaitOwnSleep(ctx, s, statusPoll), f.locate(ctx, s)); err != nil {
		return err
	}
	if err := f.bringBack(ctx, s, home); err != nil {
		return err
	}
	return f.settle(ctx, s)
}

// bringBack lets each node keep its share. A sleeper stays where the cluster has put it if its first home
// has lost the replica, or refuses the images. It is then one more wake for its new home, and a refusal costs the run its verdict.
func (f *shareRun) bringBack(ctx context.Context, s *stack, home string) error {
	if s.home == home || !slices.Contains(s.replicas, home) {
		return nil
	}
	if err := insist(ctx, func() error { return f.api.Move(ctx, s.name, home) }); err != nil {
		f.report.AddNote(fmt.Sprintf("%s was not moved back to %s: %v", s.name, home, err))
		f.report.AddUnfit("a sleeper's first home refused it")
		return f.locate(ctx, s)
	}
	s.home = home
	return nil
}

// proveCold has every machine check the replicas that it holds, and returns when the round starts.
// From then on unready has the sleepers that are not cold on any one of them, and none that has merely been late.
func (f *shareRun) proveCold(ctx context.Context, plan []shareArrival, unready map[app.ID]error) (start time.Time, awaitEvictions func(), _ error) {
	maps.DeleteFunc(unready, func(_ app.ID, err error) bool { return err == nil || errors.Is(err, errNotCold) })
	own, isOwn := f.evictHeld(ctx, unready), map[app.ID]bool{}
	for _, a := range plan {
		own, isOwn[a.id] = append(own, sleeperNews{ID: a.id, Due: a.due}), true
	}
	start, all, err := f.shareSetting.exchange(ctx, own)
	if err != nil {
		return start, nil, err
	}
	var evicting sync.WaitGroup
	for _, news := range all {
		if news.NotCold != "" {
			unready[news.ID] = errors.Join(unready[news.ID], errors.New(news.NotCold))
		} else if !isOwn[news.ID] {
			evicting.Go(func() { f.evictAt(ctx, news.ID, start.Add(news.Due-lastEviction)) })
		}
	}
	return start, evicting.Wait, nil
}

// evictHeld checks every sleeper that has a replica here, whichever machine wakes it.
func (f *shareRun) evictHeld(ctx context.Context, unready map[app.ID]error) (notCold []sleeperNews) {
	held := slices.DeleteFunc(f.local.Stacks(), func(id app.ID) bool { return !strings.HasPrefix(id.Name(), namePrefix) || unready[id] != nil })
	failures := make([]error, len(held))
	_ = forAll(indexes(len(held)), len(held), func(i int) error {
		failures[i] = f.evict(ctx, &stack{id: held[i], name: held[i].Name()})
		return nil
	})
	for i, err := range failures {
		if err != nil {
			notCold = append(notCold, sleeperNews{ID: held[i], NotCold: err.Error()})
		}
	}
	return notCold
}

// evictAt is for another machine's sleeper, which may wake here.
func (f *shareRun) evictAt(ctx context.Context, id app.ID, at time.Time) {
	if sleepUntil(ctx, at) != nil {
		return
	}
	if _, err := machine.Evict(f.local.Paths(id)); err != nil {
		f.report.AddNote(fmt.Sprintf("%s on %s: %v", id.Name(), f.Host, err))
	}
}
