// Package roll restarts a cluster's nodes in turn, from the operator's side. The cluster knows nothing of it:
// before and after each turn it is only asked whether it can do without those nodes. See journal/design/rolling.md.
package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewell/internal/format"
	"tidewell/internal/front/client"
	"tidewell/internal/wait"
)

// Cluster is a *client.Client.
type Cluster interface {
	Nodes(context.Context, client.NodeQuery) ([]client.Node, error)
	Checkup(ctx context.Context, ids []string) (client.Checkup, error)
	BriefCheckup(ctx context.Context, ids []string) (client.Checkup, error)
	PrepareReboot(ctx context.Context, node string, out io.Writer) error
	UndoPrepareReboot(ctx context.Context, node string) error
}

// Plan says which nodes go together. Its tags make it the verb's flags.
type Plan struct {
	Zones   bool          `help:"Take a whole zone at a time. That needs three zones or more."`
	Reboot  bool          `help:"The command reboots the machine: run prepare-reboot first, take its nodes together, and wait for the reboot. Default: once a reboot has been seen."`
	Zone    string        `help:"Only the nodes in this zone."`
	Prefix  string        `help:"Only the nodes whose names start with this."`
	Timeout time.Duration `default:"15m" help:"How long to wait for a node to return, and for redundancy."`
}

// Roll is one run of the verb.
type Roll struct {
	Plan
	Cluster  Cluster
	Progress *Progress
	// Restart runs the operator's command for a node. It may return before the node has stopped.
	Restart func(context.Context, client.Node) error
	Out     io.Writer

	done  []client.Node
	total int
	// baseline is the cluster as this run first saw it. What was amiss then is no harm of its own.
	baseline   *sight
	lesserHarm error            // as of the last look
	advancedAt time.Time        // when the last turn ended well
	putOff     map[string]delay // by ID
	unprepared map[string]bool
}

// delay is the last time that a node was found to be needed.
type delay struct {
	at  time.Time
	why string
}

// Run goes on until each node has had its turn, something has come to harm, or no node can be spared for Timeout.
func (r *Roll) Run(ctx context.Context) error {
	if err := r.checkCluster(ctx); err != nil {
		return err
	}
	r.advancedAt, r.putOff, r.unprepared = time.Now(), map[string]delay{}, map[string]bool{}
	for first := true; ; first = false {
		due, down, err := r.list(ctx)
		if err != nil && (first || isRefusal(err) || ctx.Err() != nil || time.Since(r.advancedAt) > r.Timeout) {
			return err
		} else if err != nil { // as in a look
			wait.For(ctx, pollGap)
			continue
		}
		if first && len(r.done) > 0 {
			fmt.Fprintf(r.Out, "going on: this command has already restarted %d of %d nodes; --afresh begins again\n", len(r.done), r.total)
		}
		if len(due) == 0 {
			return r.finish(down)
		}
		t := r.nextTurn(due)
		if last := r.putOff[due[0].ID]; last.at.Sub(r.advancedAt) >= r.Timeout { // and all others were tried since
			err = errors.Join(fmt.Errorf("it was not touched, as after %v, %s", r.Timeout, last.why), r.lesserHarm)
		} else {
			err = t.take(ctx)
		}
		if err != nil {
			return fmt.Errorf("stopped at %s: %w\nRun the same command again to go on from there", t.label, cmp.Or(context.Cause(ctx), err))
		}
	}
}

// list is for each turn, as nodes may join and return. Of those that are due, the ones that were put off come last.
func (r *Roll) list(ctx context.Context) (due, down []client.Node, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes, err := r.Cluster.Nodes(ctx, client.NodeQuery{Paging: client.Paging{Prefix: r.Prefix}, Zone: r.Zone})
	if err != nil {
		return nil, nil, err
	} else if len(nodes) == 0 {
		return nil, nil, errors.New("no node has that zone and prefix: `tidewell nodes` lists them")
	}
	r.done, r.total = nil, len(nodes)
	for _, n := range nodes {
		switch {
		case r.Progress.has(n.ID):
			r.done = append(r.done, n)
		case n.State == "down":
			down = append(down, n)
		case !r.unprepared[n.ID]:
			due = append(due, n)
		}
	}
	slices.SortStableFunc(due, func(a, b client.Node) int { return r.putOff[a.ID].at.Compare(r.putOff[b.ID].at) })
	return due, down, nil
}

// finish succeeds only if nothing is left for the operator to look at.
func (r *Roll) finish(down []client.Node) (left error) {
	if len(down) > 0 {
		left = fmt.Errorf("left out, as they are down: %s. Start or `remove` them, and run this again", names(down))
	}
	if len(r.unprepared) > 0 {
		left = errors.Join(left, fmt.Errorf("%d nodes were left out, as prepare-reboot failed for them: run this again", len(r.unprepared)))
	}
	if r.lesserHarm != nil {
		left = errors.Join(left, fmt.Errorf("no turn is left, but %w\nThose are no more than a cluster of this size has without a roll. Check them, and run this again to end it", r.lesserHarm))
	}
	if left != nil {
		return left
	}
	return r.Progress.finish()
}

func (r *Roll) checkCluster(ctx context.Context) error {
	nodes, err := r.Cluster.Nodes(ctx, client.NodeQuery{})
	if err != nil {
		return err
	}
	zones, machines := map[string]bool{}, map[string]bool{}
	for _, n := range nodes {
		zones[n.Zone], machines[n.Machine] = true, true
	}
	earlier := slices.DeleteFunc(slices.Clone(nodes), func(n client.Node) bool { return n.State == "down" || n.Level >= int(format.Seven) })
	switch {
	case r.Timeout <= 0:
		return fmt.Errorf("bad --timeout %v: use more than zero", r.Timeout)
	case len(nodes) < 3:
		return errors.New("a cluster of under three nodes cannot do without one: restart them by hand")
	case r.reboots() && len(machines) < 3:
		return errors.New("a cluster of under three machines cannot do without one: reboot them by hand")
	case r.Zones && len(zones) < 3:
		return errors.New("a cluster of under three zones cannot do without one: leave out --zones")
	case len(earlier) > 0:
		return fmt.Errorf("an earlier release cannot say whether it can be spared: upgrade %s by hand, one at a time", names(earlier))
	}
	return nil
}

func (r *Roll) reboots() bool { return r.Reboot || r.Progress.has(sawReboot) }

// nextTurn goes by zones only while those pass. Two nodes of one may each be spare alone.
func (r *Roll) nextTurn(due []client.Node) *turn {
	first := due[0]
	t, byZone := &turn{Roll: r, reboots: r.reboots()}, r.Zones && !r.putOff[first.ID].at.After(r.advancedAt)
	t.nodes = slices.DeleteFunc(slices.Clone(due), func(n client.Node) bool { return !t.together(first, n) && (!byZone || n.Zone != first.Zone) })
	t.isLast = !slices.ContainsFunc(due, func(n client.Node) bool { return r.putOff[n.ID].at.IsZero() && !slices.Contains(t.nodes, n) })
	if t.label = names(t.nodes); byZone {
		t.label = fmt.Sprintf("zone %q", first.Zone)
	}
	t.label = fmt.Sprintf("[%d/%d] %s", len(r.done)+len(t.nodes), r.total, t.label)
	return t
}

func names(nodes []client.Node) string {
	var all []string
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return few(all)
}

func few(all []string) string {
	const most = 5
	if len(all) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(all[:most], ", "), len(all)-most)
	}
	return strings.Join(all, ", ")
}
