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
)

// Cluster is a *client.Client.
type Cluster interface {
	Nodes(context.Context, client.NodeQuery) ([]client.Node, error)
	Checkup(ctx context.Context, ids []string) (client.Checkup, error)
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

	done []client.Node
	// baseline is the cluster as this run first saw it. What was amiss then is no harm of its own.
	baseline *sight
}

// Run goes on until each node has had its turn, or something has come to harm.
func (r *Roll) Run(ctx context.Context) error {
	if err := r.checkCluster(ctx); err != nil {
		return err
	}
	for first := true; ; first = false {
		// Each turn lists them anew, as nodes may join and return.
		nodes, err := r.Cluster.Nodes(ctx, client.NodeQuery{Paging: client.Paging{Prefix: r.Prefix}, Zone: r.Zone})
		if err != nil {
			return err
		} else if len(nodes) == 0 {
			return errors.New("no node has that zone and prefix: `tidewell nodes` lists them")
		}
		var due, down []client.Node
		r.done = nil
		for _, n := range nodes {
			switch {
			case r.Progress.has(n.ID):
				r.done = append(r.done, n)
			case n.State == "down":
				down = append(down, n)
			default:
				due = append(due, n)
			}
		}
		if first && len(r.done) > 0 {
			fmt.Fprintf(r.Out, "going on: this command has already restarted %d of %d nodes; --afresh begins again\n", len(r.done), len(nodes))
		}
		if len(due) == 0 && len(down) > 0 {
			return fmt.Errorf("left out, as they are down: %s. Start or `remove` them, and run this again", names(down))
		} else if len(due) == 0 {
			return r.Progress.finish()
		}
		t := r.nextTurn(due)
		t.label = fmt.Sprintf("[%d/%d] %s", len(r.done)+len(t.nodes), len(nodes), t.label)
		if err := t.take(ctx); err != nil {
			return fmt.Errorf("stopped at %s: %w\nRun the same command again to go on from there", t.label, cmp.Or(context.Cause(ctx), err))
		}
	}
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

func (r *Roll) nextTurn(due []client.Node) *turn {
	first := due[0]
	t := &turn{Roll: r, reboots: r.reboots()}
	t.nodes = slices.DeleteFunc(due, func(n client.Node) bool {
		return n.ID != first.ID && (!r.Zones || n.Zone != first.Zone) && (!t.reboots || n.Machine != first.Machine)
	})
	if t.label = names(t.nodes); r.Zones {
		t.label = fmt.Sprintf("zone %q", first.Zone)
	}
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
