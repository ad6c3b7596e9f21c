package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/wait"
)

const (
	pollGap, reportGap = 500 * time.Millisecond, 5 * time.Second
	// callTimeout outlasts the cluster's own wait for a silent node.
	callTimeout = 90 * time.Second
)

// judge says what a node's checkup leaves to wait for, or what harm ends the wait.
type judge func(node client.Node, now client.NodeCheckup, down []string) (awaited string, harm error)

// sight is the cluster at a moment when it could do without a turn's nodes.
type sight struct {
	ofTurn, ofAll map[string]client.NodeCheckup // by ID. Only the former have obstacles
	down          []string
	forks         int
}

// hindrance is why a node does not pass.
type hindrance struct {
	node    client.Node
	awaited string
	harm    error
}

// look waits until the turn's nodes pass. It takes those out of the turn that come to harm, or still do not pass after until.
func (t *turn) look(ctx context.Context, passes judge, until time.Time) (seen sight, dropped []hindrance, err error) {
	said, saidAt := "", time.Now()
	for len(t.nodes) > 0 {
		var found []hindrance
		if seen, found, err = t.lookOnce(ctx, passes); err != nil || len(found) == 0 {
			break
		}
		awaited := found[0].awaited
		if awaited != said && awaited != "" && time.Since(saidAt) >= reportGap {
			t.say("waiting, as %s", awaited)
			said, saidAt = awaited, time.Now()
		}
		if time.Now().Before(until) {
			found = slices.DeleteFunc(found, func(h hindrance) bool { return h.harm == nil })
		}
		if dropped = append(dropped, t.drop(found)...); !wait.For(ctx, pollGap) {
			break
		}
	}
	return seen, dropped, cmp.Or(ctx.Err(), err)
}

// drop takes nodes out of the turn, each with those that it reboots with.
func (t *turn) drop(found []hindrance) (dropped []hindrance) {
	t.nodes = slices.DeleteFunc(slices.Clone(t.nodes), func(n client.Node) bool {
		at := slices.IndexFunc(found, func(h hindrance) bool { return t.together(h.node, n) })
		if at >= 0 {
			dropped = append(dropped, hindrance{n, found[at].awaited, found[at].harm})
		}
		return at >= 0
	})
	return dropped
}

// lookOnce asks the turn's nodes, then hears all nodes, and then the turn's again. So the newest answer is the one to act on.
func (t *turn) lookOnce(ctx context.Context, passes judge) (seen sight, found []hindrance, err error) {
	ctx, cancel := context.WithTimeout(ctx, min(callTimeout, t.Timeout))
	defer cancel()
	ofTurn := func() ([]hindrance, error) { return t.askTurn(ctx, passes, &seen) }
	for _, ask := range []func() ([]hindrance, error){ofTurn, func() ([]hindrance, error) { return t.hearAll(ctx, &seen) }, ofTurn} {
		if found, err = ask(); err != nil || len(found) > 0 {
			break
		}
	}
	if isRefusal(err) {
		return seen, nil, fmt.Errorf("the cluster refuses the call: %w", err)
	} else if err != nil { // the node that it went to may be one of those that restart
		for _, n := range t.nodes {
			found = append(found, hindrance{node: n, awaited: "the node in TIDEWELL_API does not answer"})
		}
	}
	return seen, found, nil
}

func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status < http.StatusInternalServerError
}

func (t *turn) askTurn(ctx context.Context, passes judge, seen *sight) (found []hindrance, _ error) {
	now, err := t.Cluster.Checkup(ctx, ids(t.nodes))
	seen.ofTurn, seen.down, seen.forks = byID(t.nodes, now), now.Down, now.Forks
	for i, n := range now.Nodes {
		if awaited, harm := passes(t.nodes[i], n, now.Down); awaited != "" || harm != nil {
			found = append(found, hindrance{t.nodes[i], awaited, harm})
		}
	}
	return found, err
}

// hearAll learns which apps fail on any node. Only its home knows that of an app that is awake.
// A node that is stopping, or is silent and not yet listed as down, still passes for one that can stand in. So its partners wait for it.
func (t *turn) hearAll(ctx context.Context, seen *sight) (found []hindrance, _ error) {
	nodes, err := t.Cluster.Nodes(ctx, client.NodeQuery{})
	if err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(n client.Node) bool { return n.State == "down" })
	now, err := t.Cluster.BriefCheckup(ctx, ids(nodes))
	if err != nil {
		return nil, err
	}
	seen.ofAll = byID(nodes, now)
	absent := slices.DeleteFunc(slices.Clone(nodes), func(n client.Node) bool { return absence(seen.ofAll[n.ID], n) == "" })
	for _, n := range t.nodes {
		partners := seen.ofTurn[n.ID].Partners // an earlier release names none
		if at := slices.IndexFunc(absent, func(a client.Node) bool {
			return len(absent) > usualNodes(len(nodes)) || len(partners) == 0 || slices.Contains(partners, a.ID)
		}); at >= 0 {
			found = append(found, hindrance{node: n, awaited: absence(seen.ofAll[absent[at].ID], absent[at])})
		}
	}
	return found, nil
}

func absence(now client.NodeCheckup, node client.Node) string {
	if now.Silence != "" {
		return node.Name + " does not answer"
	} else if now.Stopping {
		return node.Name + " is stopping"
	}
	return ""
}

func byID(asked []client.Node, answer client.Checkup) map[string]client.NodeCheckup {
	all := make(map[string]client.NodeCheckup, len(asked))
	for i, n := range answer.Nodes {
		all[asked[i].ID] = n
	}
	return all
}

func ids(nodes []client.Node) (ids []string) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}
