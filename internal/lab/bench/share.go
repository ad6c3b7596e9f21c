package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewell/internal/front/client"
)

// Share makes a run one of many that together blow one storm over a large
// cluster. Each machine drives the stacks of its own nodes, through any node.
type Share struct {
	Homes   map[string]int `group:"Share" name:"home" placeholder:"NODE=WAKES" help:"Wake only stacks on these nodes. Those with --hot-wakes or more are hot."`
	StartAt []time.Time    `group:"Share" placeholder:"TIME" help:"Begin one storm at each of these RFC 3339 times."`
	Surge   []int          `group:"Share" placeholder:"PERCENT" help:"For each of those storms, the share of wakes in the first second (default 40)."`
	AtHome  []string       `group:"Share" enum:"true,false" placeholder:"true|false" help:"For each of those storms, whether requests enter at the stack's home, which leaves out the network's cost of a first contact."`

	enterAtHome bool // in the storm that is blowing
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

// nextShape moves on to the next storm. It returns the percentage of its wakes that land
// in the first second, and its series' name.
func (r *run) nextShape(series string) (surgePercent int, _ string) {
	surgePercent, r.enterAtHome = firstSecondPercent, false
	if len(r.Surge) > 0 {
		surgePercent, r.Surge = r.Surge[0], r.Surge[1:]
	}
	if len(r.AtHome) > 0 {
		r.enterAtHome, r.AtHome = r.AtHome[0] == "true", r.AtHome[1:]
	}
	if surgePercent != firstSecondPercent {
		series = fmt.Sprintf("%s, %d%% at once", series, surgePercent)
	}
	if r.enterAtHome {
		series += ", at home"
	}
	return surgePercent, series
}

func (r *run) entryFor(s *stack, drawn int, avoid string) string {
	if r.enterAtHome {
		if i := slices.IndexFunc(r.nodes, func(n client.Node) bool { return n.Name == s.home }); i >= 0 {
			return r.nodes[i].HTTP
		}
	}
	return r.drawnEntry(drawn, avoid)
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
