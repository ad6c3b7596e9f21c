package node

import (
	"context"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/format"
	"tidewell/internal/front/api"
	"tidewell/internal/wait"
)

// commonMajors is host.Options.CommonMajors: the versions on every node or, with none such, on each of the stack's.
// A replica of an earlier release announces none, and is asked. Without an answer it is taken to have only the oldest here.
func (n *node) commonMajors(ctx context.Context, id app.ID, own app.Majors) app.Majors {
	if wait.On(ctx, n.wired) != nil {
		return own
	}
	members, replicas := n.cluster.Members, n.stacks.Replicas(id)
	ofReplicas, ofAll := own, own
	for _, other := range members.All() {
		has, isReplica := other.Postgres, slices.Contains(replicas, other.ID)
		if has == 0 && isReplica {
			has = app.MajorsOf(own.Oldest())
			if other.Health == member.Up {
				if said, err := api.PostgresOn(ctx, n.cluster.Peers, other.ID); err == nil {
					has = said
				}
			}
		}
		if has != 0 && isReplica {
			ofReplicas &= has
		}
		if has != 0 && !other.Draining {
			ofAll &= has
		}
	}
	if ofAll&ofReplicas != 0 {
		return ofAll & ofReplicas
	}
	return ofReplicas
}

// needsOf is repair.Hooks.Needs.
func (n *node) needsOf(ctx context.Context, id app.ID, node member.Node) (needs repair.Needs, err error) {
	if err := wait.On(ctx, n.wired); err != nil {
		return needs, err
	}
	state, err := n.stacks.Peek(id)
	if err != nil {
		return needs, err
	}
	if needs.Level = state.Level; id.Account() != "" { // an earlier release neither bills nor suspends
		needs.Level = max(needs.Level, format.Seven)
	}
	needs.Postgres, err = n.stacks.MajorThatMayLack(ctx, id, node.Postgres)
	return needs, err
}
