package fleet

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
)

// Plan is a whole run on one machine. Its tags make it flags.
type Plan struct {
	NodeCounts []int         `name:"nodes" default:"3,30,100,300" help:"Sizes to grow through, with no apps."`
	AppCounts  []int         `name:"apps" default:"10000,40000" help:"Numbers of apps to grow through, at the last size."`
	Rest       time.Duration `default:"75s" help:"Pause before each sample, for idle connections and shards to close."`
	Period     time.Duration `default:"15s" help:"Length of each sample."`
	Double     bool          `help:"Then double the nodes, and wait until no replica has moved for --rest."`
	KillShare  float64       `default:"0.05" help:"Share of the nodes to kill for good at the end, the seeds first."`
	Apps       Apps          `embed:""`
}

// Point is the idle cost of a node at one size.
type Point struct {
	Nodes int `json:"nodes"`
	Apps  int `json:"apps"`
	// Seconds is how long the step to this size took: to converge, or to register.
	Seconds float64 `json:"seconds"`
	Cost
}

// Report is the result of a Plan.
type Report struct {
	Points         []Point `json:"points"`
	Placed         Health  `json:"placed"`
	Doubled        Health  `json:"doubled,omitzero"`
	DoubleSeconds  float64 `json:"double_seconds,omitempty"` // until the replicas were at rest
	RestartSeconds Spread  `json:"restart_seconds"`
	Killed         int     `json:"killed"`
	NoticeSeconds  float64 `json:"notice_seconds"` // from the kill until every node lists them as down
	RepairSeconds  float64 `json:"repair_seconds"` // from the kill, so it includes --repair-after
	Repaired       Health  `json:"repaired"`
}

const restarts = 5

// Run grows the fleet as planned, then restarts some nodes and kills others.
func (f *Fleet) Run(ctx context.Context, plan Plan, progress io.Writer) (r Report, err error) {
	if r.Points, err = f.growInSteps(ctx, plan, progress); err != nil {
		return r, err
	}
	api := client.New(f.Nodes[len(f.Nodes)-1].API, f.Token)
	defer api.Close()
	if r.Placed, err = Inspect(ctx, api, plan.Apps.Prefix); err != nil {
		return r, err
	}
	fmt.Fprintf(progress, "replicas on a node: %+v\n", r.Placed.Replicas)
	if plan.Double {
		began, rested := time.Now(), time.Time{}
		if err := f.growTo(ctx, 2*len(f.Nodes)); err != nil {
			return r, err
		}
		wait.For(ctx, plan.Rest) // moves do not begin at once
		if r.Doubled, rested, err = AwaitRest(ctx, api, plan.Apps.Prefix, plan.Rest, progress); err != nil {
			return r, err
		}
		r.DoubleSeconds = rested.Sub(began).Seconds()
	}
	var times []float64
	for _, n := range f.Nodes[:min(restarts, len(f.Nodes))] {
		took, err := f.Restart(ctx, n)
		if err != nil {
			return r, err
		}
		times = append(times, took.Seconds())
	}
	r.RestartSeconds = spreadOf(times)

	r.Killed = int(plan.KillShare * float64(len(f.Nodes)))
	killed := time.Now()
	(&dev.Cluster{Nodes: f.Nodes[:r.Killed]}).Kill()
	f.Nodes = slices.Clone(f.Nodes[r.Killed:])
	if err := Converge(ctx, &f.Cluster, len(f.Nodes)); err != nil {
		return r, err
	}
	r.NoticeSeconds = time.Since(killed).Seconds()
	r.Repaired, err = AwaitRepair(ctx, api, plan.Apps.Prefix, time.Second, progress)
	r.RepairSeconds = time.Since(killed).Seconds()
	return r, err
}

func (f *Fleet) growTo(ctx context.Context, count int) error {
	if err := f.Grow(count); err != nil {
		return err
	}
	return Converge(ctx, &f.Cluster, count)
}

func (f *Fleet) growInSteps(ctx context.Context, plan Plan, progress io.Writer) (points []Point, _ error) {
	apps := 0
	step := func(grow func() error) error {
		started := time.Now()
		if err := grow(); err != nil {
			return err
		}
		p := Point{Nodes: len(f.Nodes), Apps: apps, Seconds: time.Since(started).Seconds()}
		wait.For(ctx, plan.Rest)
		var err error
		if p.Cost, err = Sample(ctx, f.Nodes, plan.Period); err == nil {
			points = append(points, p)
			fmt.Fprintln(progress, p)
		}
		return err
	}
	for _, count := range plan.NodeCounts {
		if err := step(func() error { return f.growTo(ctx, count) }); err != nil {
			return points, err
		}
	}
	for _, count := range plan.AppCounts {
		if err := step(func() (err error) {
			_, _, err = Register(ctx, &f.Cluster, plan.Apps, apps, count, progress)
			apps = count
			return err
		}); err != nil {
			return points, err
		}
	}
	return points, nil
}

func (p Point) String() string {
	return fmt.Sprintf("%d nodes, %d apps, reached in %.1f s: %s", p.Nodes, p.Apps, p.Seconds, p.Cost)
}

// String gives each figure's median and, in brackets, its maximum.
func (c Cost) String() string {
	return fmt.Sprintf("%.0f (%.0f) MB, %.2f (%.2f)%% of a core, %.0f (%.0f) connections, %.1f (%.1f) messages/s",
		c.ResidentMB.Median, c.ResidentMB.Max, c.CPUPercent.Median, c.CPUPercent.Max,
		c.Connections.Median, c.Connections.Max, c.MessagesPerS.Median, c.MessagesPerS.Max)
}
