package api

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

// boundRelease puts a deploy's release under its account's ceilings, or else under the app's own.
func (a *API) boundRelease(call stackCall, next *app.Release, current app.Release, change client.Change) (err error) {
	if call.id.Account() != "" {
		return a.settleInAccount(call.Context(), call.id, next, change, current.Version == 0)
	} else if current.Version == 0 {
		if current.Ceiling, err = a.keptCeiling(call); err != nil {
			return err
		}
	}
	if err := applyCeiling(next, current, change, call.limited); err != nil {
		return err
	}
	return a.keepCeilingOfFork(call, *next, change)
}

// boundFork is boundRelease for a fork's first. Current is its parent's.
func (a *API) boundFork(call stackCall, first *app.Release, current app.Release) error {
	if call.id.Account() != "" {
		return a.settleInAccount(call.Context(), call.id, first, client.Change{}, true)
	} else if err := applyCeiling(first, current, client.Change{}, call.limited); err != nil {
		return err
	}
	kept, err := a.keptCeiling(call)
	if lowerTo(first, kept); call.limited { // the operator has raised only the parent's
		first.Ceiling = belowDefaults(first.Ceiling)
	}
	return err
}

// applyCeiling notes the limits that the operator gives, and keeps a limited token from raising
// one above that or, where none was given, above its default.
func applyCeiling(next *app.Release, current app.Release, change client.Change, limited bool) error {
	next.Ceiling = current.Ceiling
	now, wanted, ceiling := current.Limits, &next.Limits, &next.Ceiling
	if current.Version == 0 { // a new app has no limit to keep
		now = app.Limits{MemoryBytes: 1, DiskBytes: 1, CPUs: math.SmallestNonzeroFloat64, Processes: 1}
	}
	return cmp.Or(
		limit[int64]{"--memory", app.DefaultMemoryBytes, now.MemoryBytes, &wanted.MemoryBytes, &ceiling.MemoryBytes}.apply(change.MemoryBytes != nil, limited),
		limit[int64]{"--disk", app.DefaultDiskBytes, now.DiskBytes, &wanted.DiskBytes, &ceiling.DiskBytes}.apply(change.DiskBytes != nil, limited),
		limit[float64]{"--cpus", math.Inf(1), now.CPUs, &wanted.CPUs, &ceiling.CPUs}.apply(change.CPUs != nil, limited),
		limit[int]{"--processes", app.DefaultProcesses, now.Processes, &wanted.Processes, &ceiling.Processes}.apply(change.Processes != nil, limited),
	)
}

// limit is one of an app's limits. Zero stands for the default.
type limit[T int | int64 | float64] struct {
	flag            string
	byDefault, now  T
	wanted, ceiling *T
}

func (l limit[T]) apply(given, limited bool) error {
	most := max(cmp.Or(l.now, l.byDefault), cmp.Or(*l.ceiling, l.byDefault))
	switch {
	case !limited && given:
		*l.ceiling = *l.wanted
	case !limited || cmp.Or(*l.wanted, l.byDefault) <= most:
	case given:
		return failure(http.StatusForbidden, "%s is above this app's ceiling of %v, which only the cluster's token can raise", l.flag, most)
	default: // a rollback, to before the operator lowered it
		*l.wanted = most
	}
	return nil
}

// keepCeiling is for an app that is about to be destroyed.
func (a *API) keepCeiling(ctx context.Context, id app.ID) error {
	state, err := a.Stacks.Peek(id)
	release, deployed := state.Release()
	if err != nil || !deployed || state.Origin.Depth > 0 || id.Account() != "" {
		return err
	}
	return a.editKeptCeiling(ctx, id, func(app.Limits) app.Limits { return release.Ceiling })
}

// keepCeilingOfFork notes the operator's limits as they are given. A fork's release mixes them with its parent's, which must not outlast it.
func (a *API) keepCeilingOfFork(call stackCall, next app.Release, change client.Change) error {
	if call.limited || change.MemoryBytes == nil && change.DiskBytes == nil && change.CPUs == nil && change.Processes == nil {
		return nil
	} else if state, err := a.Stacks.Peek(call.id); err != nil || state.Origin.Depth == 0 {
		return err
	}
	return a.editKeptCeiling(call.Context(), call.id, func(kept app.Limits) app.Limits {
		_ = applyCeiling(&next, app.Release{Ceiling: kept}, change, false) // the operator is never refused
		return next.Ceiling
	})
}

// editKeptCeiling keeps only what is below the defaults.
func (a *API) editKeptCeiling(ctx context.Context, id app.ID, edit func(kept app.Limits) app.Limits) error {
	entry, err := a.Cluster.Directory.Lookup(ctx, id.Name())
	if err != nil || entry.ID != id {
		return err
	}
	kept, err := a.Cluster.Directory.Ceiling(ctx, id.Name(), entry.Tenure)
	if err != nil {
		return err
	}
	return a.Cluster.Directory.KeepCeiling(ctx, id.Name(), entry.Tenure, belowDefaults(edit(kept)))
}

func belowDefaults(ceiling app.Limits) app.Limits {
	return app.Limits{
		MemoryBytes: ifBelow(ceiling.MemoryBytes, app.DefaultMemoryBytes), DiskBytes: ifBelow(ceiling.DiskBytes, app.DefaultDiskBytes),
		CPUs: ceiling.CPUs, Processes: ifBelow(ceiling.Processes, app.DefaultProcesses),
	}
}

func ifBelow[T int | int64](value, bound T) T {
	if value < bound {
		return value
	}
	return 0
}

// keptCeiling returns the one that a destroyed app has left for the new app of a limited token.
func (a *API) keptCeiling(call stackCall) (app.Limits, error) {
	if !call.limited {
		return app.Limits{}, nil
	}
	tenure, err := a.Cluster.Directory.Tenure(call.Context(), call.id.Name())
	if err != nil {
		return app.Limits{}, err
	}
	return a.Cluster.Directory.Ceiling(call.Context(), call.id.Name(), tenure)
}

// lowerTo puts a fork, which has its parent's limits and ceiling, under a kept ceiling too.
func lowerTo(fork *app.Release, kept app.Limits) {
	for _, l := range []*app.Limits{&fork.Limits, &fork.Ceiling} {
		lower(&l.MemoryBytes, kept.MemoryBytes)
		lower(&l.DiskBytes, kept.DiskBytes)
		lower(&l.CPUs, kept.CPUs)
		lower(&l.Processes, kept.Processes)
	}
}

func lower[T int | int64 | float64](value *T, most T) {
	if most != 0 {
		*value = min(cmp.Or(*value, most), most)
	}
}
