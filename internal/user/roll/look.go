package roll

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/wait"
)

const pollGap, reportGap = 500 * time.Millisecond, 5 * time.Second

// judge says what a checkup leaves to wait for, or what harm ends the wait.
type judge func(client.Checkup) (awaited string, harm error)

// sight is the cluster at a moment when it could do without a turn's nodes.
type sight struct {
	client.Checkup // of those nodes
	failing        []string
}

// look waits until the turn's nodes pass, then hears all nodes, and then the turn's again. So the newest answer is the one to act on.
func (t *turn) look(ctx context.Context, passes judge) (seen sight, err error) {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	ofTurn := func(ctx context.Context) (awaited string, err error) {
		if seen.Checkup, err = t.Cluster.Checkup(ctx, ids(t.nodes)); err != nil {
			return unanswered(err)
		}
		return passes(seen.Checkup)
	}
	ofAll := func(ctx context.Context) (awaited string, err error) {
		seen.failing, awaited, err = t.hearAll(ctx)
		return awaited, err
	}
	err = t.await(ctx, ofTurn, ofAll, ofTurn)
	return seen, err
}

// hearAll returns the apps that fail on any node. Only its home knows that of an app that is awake.
// A node that is stopping, or is silent and not yet listed as down, still passes for one that can stand in.
func (t *turn) hearAll(ctx context.Context) (failing []string, awaited string, err error) {
	nodes, err := t.Cluster.Nodes(ctx, client.NodeQuery{})
	var now client.Checkup
	if err == nil {
		nodes = slices.DeleteFunc(nodes, func(n client.Node) bool { return n.State == "down" })
		now, err = t.Cluster.Checkup(ctx, ids(nodes))
	}
	if err != nil {
		awaited, err = unanswered(err)
		return nil, awaited, err
	}
	for i, n := range now.Nodes {
		if why := absence(n, nodes[i]); why != "" {
			return nil, why, nil
		}
		failing = append(failing, n.Failing...)
	}
	return slices.Compact(slices.Sorted(slices.Values(failing))), "", nil
}

func absence(now client.NodeCheckup, node client.Node) string {
	if now.Silence != "" {
		return node.Name + " does not answer"
	} else if now.Stopping {
		return node.Name + " is stopping"
	}
	return ""
}

// unanswered follows a call that has failed. The node that it went to may be one of those that restart.
func unanswered(err error) (awaited string, _ error) {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status < http.StatusInternalServerError {
		return "", fmt.Errorf("the cluster refuses the call: %w", err)
	}
	return "the node in TIDEWELL_API does not answer", nil
}

// await asks the questions in turn, until none of one round leaves anything to wait for.
func (t *turn) await(ctx context.Context, questions ...func(context.Context) (awaited string, _ error)) error {
	awaited, said, saidAt := "the cluster does not answer", "", time.Now()
	for {
		var now string
		for _, ask := range questions {
			var err error
			if now, err = ask(ctx); err != nil {
				return err
			} else if now != "" {
				break
			}
		}
		if now == "" {
			return nil
		} else if ctx.Err() == nil {
			awaited = now
		}
		if awaited != said && time.Since(saidAt) >= reportGap {
			t.say("waiting, as %s", awaited)
			said, saidAt = awaited, time.Now()
		}
		if !wait.For(ctx, pollGap) {
			return fmt.Errorf("after %v, %s", t.Timeout, awaited)
		}
	}
}

func ids(nodes []client.Node) (ids []string) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}
