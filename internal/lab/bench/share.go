package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Share makes a run one of many that together blow one storm over a large
// cluster. Each machine drives the stacks of its own nodes, through any node.
type Share struct {
	Homes   map[string]int `group:"Share" name:"home" placeholder:"NODE=WAKES" help:"Wake only stacks on these nodes. Those with --hot-wakes or more are hot."`
	StartAt []time.Time    `group:"Share" placeholder:"TIME" help:"Begin one storm at each of these RFC 3339 times."`
	Surge   []int          `group:"Share" placeholder:"PERCENT" help:"For each of those storms, the share of wakes in the first second (default 40)."`
}

// sharedCrowd returns the stacks that --home asks for.
func (r *run) sharedCrowd() (specs []spec) {
	for _, home := range slices.Sorted(maps.Keys(r.Homes)) {
		for range r.Homes[home] {
			specs = append(specs, r.mixed(len(specs), home))
		}
	}
	return specs
}

// nextSurge returns the percentage of the next storm's wakes that land in its first second.
func (r *run) nextSurge() (percent int) {
	if len(r.Surge) == 0 {
		return firstSecondPercent
	}
	percent, r.Surge = r.Surge[0], r.Surge[1:]
	return percent
}

// nextStart returns when the next storm begins. One that is late says so, as it overlaps the others less.
func (r *run) nextStart() time.Time {
	start := time.Now().Add(100 * time.Millisecond)
	if len(r.StartAt) == 0 {
		return start
	}
	agreed := r.StartAt[0]
	r.StartAt = r.StartAt[1:]
	r.say("ready %.0fs before the start", agreed.Sub(start).Seconds())
	if agreed.After(start) {
		return agreed
	}
	r.report.AddFigure(fmt.Sprint("lateness of shares that missed the start at ", agreed.Format(time.TimeOnly)), "s", start.Sub(agreed).Seconds())
	return start
}

func (r *run) takesHotWakes(node string) bool {
	if len(r.Homes) > 0 {
		return r.Homes[node] >= r.HotWakes
	}
	return r.isHot(node)
}
