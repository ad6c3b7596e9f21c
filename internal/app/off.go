package app

import (
	"fmt"
	"slices"
)

// Activity is something that an app does unasked, and that can be turned off. Its values are stored.
type Activity string

// The activities.
const (
	Scheduling Activity = "schedules"
	Working    Activity = "workers"
	CallingOut Activity = "outbound"
)

// Activities lists them all. A fork begins with each turned off.
var Activities = []Activity{Scheduling, Working, CallingOut}

// Check refuses what is none of Activities.
func (a Activity) Check() error {
	if !slices.Contains(Activities, a) {
		return fmt.Errorf("%.40q cannot be turned on or off: use schedules, workers or outbound", string(a))
	}
	return nil
}

// IsOff reports whether an activity is turned off.
func (r Release) IsOff(a Activity) bool { return slices.Contains(r.Off, a) }

// WithOff returns the release with only these activities turned off. Their workers and schedules are put aside, where nothing acts on them.
func (r Release) WithOff(off ...Activity) Release {
	r.Workers, r.Schedules = slices.Concat(r.Workers, r.OffWorkers), slices.Concat(r.Schedules, r.OffSchedules)
	r.Off, r.OffWorkers, r.OffSchedules = off, nil, nil
	if slices.Contains(off, Working) {
		r.Workers, r.OffWorkers = nil, r.Workers
	}
	if slices.Contains(off, Scheduling) {
		r.Schedules, r.OffSchedules = nil, r.Schedules
	}
	return r
}
