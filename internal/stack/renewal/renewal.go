// Package renewal follows a node's package updates. It sees that the node has copies of the files
// that its images map, drops those that none does, and has each outdated stack renewed in time.
package renewal

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/kept"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/preboot"
	"tidewell/internal/stack/standby"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

const (
	minSurveyGap, maxSurveyGap = 250 * time.Millisecond, time.Minute
	// keepForSurveys is how long a copy outlasts its last image, which may be only between two seals.
	keepForSurveys = 30
	renewTimeout   = 15 * time.Minute
)

// Options connects renewal to its node.
type Options struct {
	Stacks *stack.Manager
	Host   *host.Host
	Files  *standby.Files
	// Boots shares the survey.
	Boots *preboot.Booter
	Periods
	Logger *slog.Logger
}

type renewer struct {
	Options
	gap     time.Duration // between surveys
	waiting map[app.ID]waiting
}

// Run works until ctx ends.
func Run(ctx context.Context, opts Options) {
	r := &renewer{Options: opts, gap: maxSurveyGap}
	if opts.Within > 0 {
		r.gap = min(max(opts.Within/100, minSurveyGap), maxSurveyGap)
	}
	for ok := true; ok; ok = wait.For(ctx, r.Stacks.ChoreGap(r.gap)) {
		r.survey(ctx)
		r.Boots.BootDue(ctx)
		if opts.Within > 0 {
			stop := r.bootMeanwhile(ctx)
			r.renewDue(ctx)
			stop()
		}
	}
}

// bootMeanwhile gives the boots ahead rounds of their own, since renewals can take hours. Its stop lets a round end.
func (r *renewer) bootMeanwhile(ctx context.Context) (stop func()) {
	between, cancel := context.WithCancel(ctx)
	var rounds sync.WaitGroup
	rounds.Go(func() {
		for wait.For(between, r.Stacks.ChoreGap(r.gap)) {
			for _, id := range r.Stacks.Held() {
				state, _ := r.Stacks.Peek(id) // one that cannot be read needs no boot
				r.Boots.Note(ctx, id, state.State)
			}
			r.Boots.BootDue(ctx)
		}
	})
	return func() { cancel(); rounds.Wait() }
}

// survey finds the outdated stacks, and tends the copies of files.
func (r *renewer) survey(ctx context.Context) {
	began, found := time.Now(), map[app.ID]waiting{}
	replaced := map[kept.File]time.Time{} // zero while it is installed
	for _, id := range r.Stacks.Held() {
		wasAwake, wasInFlux := r.Stacks.Active(id), r.isInFlux(id)
		state, _ := r.Stacks.Peek(id) // collect meets its error
		failpoint.HitFor(id.Name(), "survey.peeked")
		r.Boots.Note(ctx, id, state.State)
		release, _ := state.Release()
		w := waiting{parts: map[app.Part]age{}, cacheMustChange: state.CacheMustChange(), retry: r.waiting[id].retry, hasFailed: r.waiting[id].hasFailed}
		needs := r.Host.Needs(id, state.Sealed, release)
		w.inFlux = wasInFlux || r.isInFlux(id) || len(r.waiting[id].parts) > 0 && r.hasMovedOn(id, wasAwake, state.State)
		for _, name := range app.Parts {
			_, wasOutdated := r.waiting[id].parts[name]
			outdated := needs[name].Outdated || w.inFlux && wasOutdated || name == app.Cache && w.cacheMustChange
			a := cmp.Or(r.waiting[id].parts[name], age{noticed: began, since: began})
			for _, file := range needs[name].Files {
				at, seen := replaced[file]
				if !seen {
					r.Files.Ensure(r.Stacks.Replicas(id), file)
					at = replacedAt(file, began)
					replaced[file] = at
				}
				if !at.IsZero() {
					outdated, a.since = true, slices.MinFunc([]time.Time{a.since, at}, time.Time.Compare)
				}
			}
			if outdated {
				w.parts[name] = a
			}
		}
		// Images of another kernel are left alone: a node that can run them may only be away.
		if len(w.parts) > 0 && state.Suspended == 0 && r.Stacks.Keeper.AnswersFor(id, state.State) && (w.inFlux || r.Stacks.Active(id) || r.Host.Has(id, state.Sealed)) {
			found[id] = w
		}
		r.Stacks.NoteOutdated(id, found[id].outdated())
	}
	r.waiting = found
	if err := r.collect(began.Add(-keepForSurveys * r.gap)); err != nil {
		r.Logger.Warn("unused copies of files were not removed", "error", err)
	}
}

func (r *renewer) isInFlux(id app.ID) bool { return r.Stacks.Active(id) && !r.Host.RunsSteadily(id) }

// hasMovedOn reports whether the stack has woken or slept since it was seen so.
func (r *renewer) hasMovedOn(id app.ID, wasAwake bool, seen ledger.State) bool {
	isAwake := r.Stacks.Active(id)
	now, _ := r.Stacks.Peek(id)
	return isAwake != wasAwake || now.Epoch != seen.Epoch || now.Open != seen.Open
}

// collect deletes the copies that no survey has wanted since then, unless an image that some log names maps them.
func (r *renewer) collect(since time.Time) error {
	store := r.Host.Kept()
	if !store.HasUnwanted(since) {
		return nil
	}
	for _, id := range r.Stacks.Held() {
		needs, err := r.Stacks.Needs(id)
		if err != nil {
			return err
		}
		for _, part := range app.Parts {
			for _, ref := range needs.Images(part) {
				files, err := r.Host.FilesOf(id, part, ref, app.Release{})
				if err != nil {
					return err
				}
				for _, file := range files {
					store.Want(file.Digest)
				}
			}
		}
	}
	return store.Collect(since)
}

// replacedAt returns when a file was replaced, which a restart of the node does not change, or zero if it was not.
// An installed file that is the older one says nothing: the image has come from a node that was updated first.
func replacedAt(file kept.File, now time.Time) time.Time {
	var stat unix.Stat_t
	if file.Path == "" || file.IsInstalled() {
		return time.Time{}
	} else if unix.Stat(file.Path, &stat) != nil || stat.Mtim.Nano() < file.ModifiedNs {
		return now
	}
	return time.Unix(stat.Ctim.Unix())
}

// renewDue renews one stack at a time. Each boot and save takes its turn behind the node's wakes.
func (r *renewer) renewDue(ctx context.Context) {
	failpoint.Hit("renewal.due")
	for _, id := range slices.Sorted(maps.Keys(r.waiting)) {
		w, awake := r.waiting[id], r.Stacks.Active(id)
		state, err := r.Stacks.Peek(id) // anew, since the renewals before this one may have taken minutes
		if err != nil {
			continue
		}
		w.used = time.Unix(state.Usage.UsedUnix, 0)
		due := r.next(id, w, awake, time.Now())
		if due == nothing {
			continue
		}
		renewed, err := r.renew(ctx, id, w, due, awake)
		switch _, elsewhere := errors.AsType[*stack.Elsewhere](err); {
		case elsewhere: // the home will see to it
			w.retry = time.Now().Add(r.Within / 20)
			r.waiting[id] = w
		case err == nil:
			r.Stacks.AfterRest(id, func() { r.Logger.Info("stack was renewed", "stack", id, "parts", renewed) })
			maps.DeleteFunc(w.parts, func(name app.Part, _ age) bool { return slices.Contains(renewed, name) })
			r.Stacks.NoteOutdated(id, w.outdated())
		case ctx.Err() != nil || errors.Is(err, verb.ErrRebooting):
			return
		case !errors.Is(err, stack.ErrSleepCancelled) && !errors.Is(err, stack.ErrDeploying):
			r.Logger.Warn("stack was not renewed", "stack", id, "error", err)
			w.retry, w.hasFailed = time.Now().Add(r.Within/20), true
			r.waiting[id] = w
		}
	}
}

func (r *renewer) renew(ctx context.Context, id app.ID, w waiting, due step, awake bool) ([]app.Part, error) {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	if due == replaceApp {
		return []app.Part{app.Web}, verb.RenewApp(ctx, r.Stacks, id)
	}
	return w.outdated(), verb.Renew(ctx, r.Stacks, id, verb.Renewal{Parts: w.outdated(), Evict: awake, StopApp: w.hasFailed && !awake})
}
