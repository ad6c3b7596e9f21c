package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/format"
	"tidewell/internal/store/group"
)

// ErrNoPlace refuses a drain before it moves anything.
var ErrNoPlace = errors.New("an app could run on no node that would take its replica")

// Needs is what a node must have to run a stack. The zero value is nothing.
type Needs struct {
	Level    format.Level
	Postgres int // the major version
}

// lackedBy says what a node is known to lack, and what to do about it. Else it returns "".
func (needs Needs) lackedBy(n member.Node) string {
	if max(n.Level, format.Oldest) < needs.Level {
		return fmt.Sprintf("format level %d: upgrade %s", needs.Level, n.Name)
	} else if needs.Postgres != 0 && n.Postgres.Lacks(app.MajorsOf(needs.Postgres)) {
		return fmt.Sprintf("PostgreSQL %d: install postgresql-%[1]d on every node", needs.Postgres)
	}
	return ""
}

// misfit is a node's failure to meet a stack's needs. Learning those may take a read of its volume, so a job does that and not a scan.
type misfit struct {
	Needs
	node member.Node
}

func (m misfit) Error() string { return m.node.Name + " lacks " + m.lackedBy(m.node) }

// checkFit fails with misfit if the stack could not run on the node.
func (r *Repairer) checkFit(ctx context.Context, id group.ID, node member.Node) error {
	stack, isStack := directory.StackOf(id)
	if !isStack || r.Needs == nil {
		return nil
	}
	needs, err := r.Needs(ctx, stack, node)
	if err == nil && needs.lackedBy(node) != "" {
		return misfit{needs, node}
	}
	return err
}

// checkPlaces fails if each node that could take one of this node's replicas is a misfit.
func (r *Repairer) checkPlaces(ctx context.Context) error {
	self, neighbours := r.Members.Self(), r.Members.Neighbours()
	var placeless []string
	for _, id := range r.Groups.List() {
		members, _ := r.Groups.Members(id) // the drain reports one that cannot be read
		var lack error
		for _, n := range neighbours {
			if n.Draining || n.ID == self.ID || slices.Contains(members.Voters, n.ID) || !slices.Contains(members.Voters, self.ID) {
				continue
			}
			if lack = r.checkFit(ctx, id, n.Node); !errors.As(lack, new(misfit)) {
				lack = nil
				break
			}
		}
		if lack != nil {
			placeless = append(placeless, fmt.Sprintf("%s, as %v", NameOf(id), lack))
		}
	}
	if len(placeless) > 0 {
		return fmt.Errorf("%w: %s", ErrNoPlace, summarize(placeless))
	}
	return ctx.Err()
}
