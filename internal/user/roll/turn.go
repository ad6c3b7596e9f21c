package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
)

const (
	// stopTime is how long a node may answer on after its command. It outlasts an orderly stop.
	stopTime = 3 * time.Minute
	// turnPatience is how long a node that is needed keeps the others waiting.
	turnPatience   = 30 * time.Second
	undoTimeout    = 10 * time.Second
	commandsAtOnce = 64
)

// turn restarts some nodes together. Those that cannot go on drop out, and the rest do.
type turn struct {
	*Roll
	nodes   []client.Node
	label   string
	reboots bool
	isLast  bool // but for nodes that have been put off
	// mayWait has the nodes that may have been prepared for a reboot which is not coming.
	mayWait []client.Node
}

func (t *turn) say(format string, args ...any) {
	fmt.Fprintf(t.Out, "%s: %s\n", t.label, fmt.Sprintf(format, args...))
}

func (t *turn) together(a, b client.Node) bool {
	return a.ID == b.ID || t.reboots && a.Machine == b.Machine
}

// take counts a node as done only if it is back and no harm has shown, so the next run repeats a turn that did harm.
func (t *turn) take(ctx context.Context) error {
	defer t.undoPreparations(ctx)
	before, err := t.lookBefore(ctx, t.advancedAt)
	began := time.Now()
	if err == nil && t.reboots && len(t.nodes) > 0 {
		if err = t.prepare(ctx); err == nil {
			before, err = t.lookBefore(ctx, time.Now()) // that can have taken minutes
		}
	}
	if err != nil || len(t.nodes) == 0 {
		return err
	}
	failure := t.restart(ctx)
	after, dropped, err := t.look(ctx, t.isBack(before), time.Now().Add(t.Timeout))
	if err == nil || ctx.Err() != nil { // after an interruption the reboot is on its way
		t.mayWait = slices.DeleteFunc(t.mayWait, func(n client.Node) bool { return slices.Contains(t.nodes, n) })
	}
	if len(dropped) > 0 {
		failure = errors.Join(failure, cmp.Or(dropped[0].harm, fmt.Errorf("after %v, %s", t.Timeout, dropped[0].awaited)))
	}
	if err != nil || len(t.nodes) == 0 {
		return errors.Join(failure, err)
	} else if err := t.awaitBoots(ctx, &after); err != nil {
		return errors.Join(failure, err)
	} else if harm := errors.Join(t.harmHere(before, after), t.harmAnywhere(after, slices.Concat(t.done, t.nodes))); harm != nil {
		return errors.Join(failure, harm)
	} else if failure == nil {
		t.say("back, with full redundancy, after %v", time.Since(began).Round(time.Second))
	}
	t.advancedAt = time.Now()
	return errors.Join(failure, t.Progress.add(ids(t.nodes)...))
}

// lookBefore puts off the nodes that the cluster has needed for a while.
func (t *turn) lookBefore(ctx context.Context, since time.Time) (sight, error) {
	seen, dropped, err := t.look(ctx, lacks, since.Add(min(turnPatience, t.Timeout)))
	if err != nil {
		return seen, fmt.Errorf("it was not touched, as %w", err)
	}
	for _, h := range dropped {
		if t.putOff[h.node.ID].at.IsZero() {
			t.say("%s has to wait, as %s", h.node.Name, h.awaited)
		}
		t.putOff[h.node.ID] = delay{time.Now(), h.awaited}
	}
	if len(t.nodes) == 0 {
		return seen, nil
	} else if t.baseline == nil {
		t.baseline = &seen
	}
	return seen, t.harmAnywhere(seen, t.done)
}

// prepare does so for all nodes before any stops, since one of them may be taking these calls.
func (t *turn) prepare(ctx context.Context) error {
	t.say("saving apps for a reboot")
	t.mayWait = slices.Clone(t.nodes)
	usual := usualNodes(t.total) - len(t.unprepared)
	failed := each(t.nodes, usual, func(n client.Node) error { return t.Cluster.PrepareReboot(ctx, n.ID, io.Discard) })
	if len(failed) > max(usual, 0) {
		return fmt.Errorf("prepare-reboot failed for %w", failed[0].harm)
	}
	for _, h := range t.drop(failed) {
		t.say("%s is left out, as prepare-reboot failed for %v", h.node.Name, h.harm)
		t.unprepared[h.node.ID] = true
	}
	return nil
}

// lacks says why the cluster cannot do without a node now, if it cannot.
func lacks(node client.Node, now client.NodeCheckup, down []string) (string, error) {
	switch {
	case absence(now, node) != "":
		return absence(now, node), nil
	case slices.Contains(down, node.ID):
		return node.Name + " does not answer", nil
	case now.Obstacles > 0:
		return fmt.Sprintf("%d of the apps and shards on %s lack redundancy (%s)", now.Obstacles, node.Name, now.Obstacle), nil
	}
	return "", nil
}

// isBack takes no restart for a reboot: a package's upgrade restarts the node before its machine goes down.
func (t *turn) isBack(before sight) judge {
	ordered, verb := time.Now(), "restarted"
	if t.reboots {
		verb = "rebooted"
	}
	return func(node client.Node, now client.NodeCheckup, down []string) (string, error) {
		then := before.ofTurn[node.ID]
		switch isBack := now.Run != then.Run && (!t.reboots || now.Boot != then.Boot || now.AfterReboot); {
		case now.Replaced:
			return "", fmt.Errorf("%s has come back as a new node, without its replicas", node.Name)
		case isBack || now.Silence != "":
			return lacks(node, now, down)
		case time.Since(ordered) > stopTime:
			return "", fmt.Errorf("the command has not %s %s", verb, node.Name)
		}
		return fmt.Sprintf("%s has not %s yet", node.Name, verb), nil
	}
}

// restart leaves those nodes in the turn whose command has run well.
func (t *turn) restart(ctx context.Context) error {
	machines := map[string]bool{}
	targets := slices.DeleteFunc(slices.Clone(t.nodes), func(n client.Node) bool {
		defer func() { machines[n.Machine] = true }()
		return t.reboots && machines[n.Machine]
	})
	t.say("restarting")
	failed := each(targets, 0, func(n client.Node) error { return t.Restart(ctx, n) })
	if t.drop(failed); len(failed) > 0 {
		return fmt.Errorf("the command failed for %w", failed[0].harm)
	}
	return nil
}

// undoPreparations lets nodes that will not be rebooted now renew their apps again.
func (t *turn) undoPreparations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
	defer cancel()
	if failed := each(t.mayWait, len(t.mayWait), func(n client.Node) error { return t.Cluster.UndoPrepareReboot(ctx, n.ID) }); len(failed) > 0 {
		t.say("%s may still wait for a reboot, until it restarts or gets `prepare-reboot --undo`: %v", failed[0].node.Name, errors.Unwrap(failed[0].harm))
	}
}

// each returns the nodes for which do has failed, the first first. After more than mayFail it begins no more calls, and counts the rest as failed.
func each(nodes []client.Node, mayFail int, do func(client.Node) error) (failed []hindrance) {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(commandsAtOnce)
	for _, n := range nodes {
		calls.Go(func() error {
			mu.Lock()
			isOver := len(failed) > max(mayFail, 0)
			mu.Unlock()
			err := errors.New("it was not tried")
			if !isOver {
				err = do(n)
			}
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, hindrance{node: n, harm: fmt.Errorf("%s: %w", n.Name, err)})
			}
			return nil
		})
	}
	_ = calls.Wait()
	return failed
}
