package api

import (
	"cmp"
	"math"
	"net/http"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
)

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
