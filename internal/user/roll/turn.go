package roll

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
)

const (
	// stopTime is how long a node may answer on after its command. It outlasts an orderly stop.
	stopTime       = 3 * time.Minute
	undoTimeout    = 10 * time.Second
	commandsAtOnce = 64
)

// turn restarts some nodes together.
type turn struct {
	*Roll
	nodes   []client.Node
	label   string
	reboots bool
	// mayWait says that its nodes may have been prepared for a reboot which is not coming.
	mayWait bool
}

func (t *turn) say(format string, args ...any) {
	fmt.Fprintf(t.Out, "%s: %s\n", t.label, fmt.Sprintf(format, args...))
}

// take counts the nodes as done only if all went well, so the next run repeats a turn that did harm.
func (t *turn) take(ctx context.Context) error {
	defer t.undoPreparations(ctx)
	before, err := t.lookBefore(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	if t.reboots { // all nodes before any stops, since one of them may be taking these calls
		t.say("saving apps for a reboot")
		t.mayWait = true
		if err := each(t.nodes, func(n client.Node) error { return t.Cluster.PrepareReboot(ctx, n.ID, io.Discard) }); err != nil {
			return fmt.Errorf("prepare-reboot failed for %w", err)
		} else if before, err = t.lookBefore(ctx); err != nil { // that can have taken minutes
			return err
		}
	}
	if err := t.restart(ctx); err != nil {
		return err
	}
	after, err := t.look(ctx, t.areBack(before.Checkup))
	if t.mayWait = t.reboots && err != nil && ctx.Err() == nil; err != nil { // after an interruption the reboot is on its way
		return err
	}
	if err := errors.Join(t.harmHere(before.Checkup, after.Checkup), t.harmAnywhere(after)); err != nil {
		return err
	}
	t.say("back, with full redundancy, after %v", time.Since(began).Round(time.Second))
	return t.Progress.add(ids(t.nodes)...)
}

func (t *turn) lookBefore(ctx context.Context) (sight, error) {
	seen, err := t.look(ctx, t.lacks)
	if err != nil {
		return seen, fmt.Errorf("it was not touched, as %w", err)
	} else if t.baseline == nil {
		t.baseline = &seen
	}
	return seen, t.harmAnywhere(seen)
}

// lacks says why the cluster cannot do without these nodes now, if it cannot.
func (t *turn) lacks(now client.Checkup) (string, error) {
	for i, n := range now.Nodes {
		switch node := t.nodes[i]; {
		case absence(n, node) != "":
			return absence(n, node), nil
		case slices.Contains(now.Down, node.ID):
			return node.Name + " does not answer", nil
		case n.Obstacles > 0:
			return fmt.Sprintf("%d of the apps and shards on %s lack redundancy (%s)", n.Obstacles, node.Name, n.Obstacle), nil
		}
	}
	return "", nil
}

// areBack takes no restart for a reboot: a package's upgrade restarts the node before its machine goes down.
func (t *turn) areBack(before client.Checkup) judge {
	ordered, verb := time.Now(), "restarted"
	if t.reboots {
		verb = "rebooted"
	}
	return func(now client.Checkup) (string, error) {
		for i, n := range now.Nodes {
			then, name := before.Nodes[i], t.nodes[i].Name
			switch isBack := n.Run != then.Run && (!t.reboots || n.Boot != then.Boot || n.AfterReboot); {
			case n.Replaced:
				return "", fmt.Errorf("%s has come back as a new node, without its replicas", name)
			case isBack || n.Silence != "":
			case time.Since(ordered) > stopTime:
				return "", fmt.Errorf("the command has not %s %s", verb, name)
			default:
				return fmt.Sprintf("%s has not %s yet", name, verb), nil
			}
		}
		return t.lacks(now)
	}
}

func (t *turn) restart(ctx context.Context) error {
	machines := map[string]bool{}
	targets := slices.DeleteFunc(slices.Clone(t.nodes), func(n client.Node) bool {
		defer func() { machines[n.Machine] = true }()
		return t.reboots && machines[n.Machine]
	})
	t.say("restarting")
	if err := each(targets, func(n client.Node) error { return t.Restart(ctx, n) }); err != nil {
		return fmt.Errorf("the command failed for %w", err)
	}
	return nil
}

// undoPreparations lets nodes that will not be rebooted now renew their apps again.
func (t *turn) undoPreparations(ctx context.Context) {
	if !t.mayWait {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
	defer cancel()
	failed := make([]bool, len(t.nodes))
	var calls errgroup.Group
	calls.SetLimit(commandsAtOnce)
	for i, n := range t.nodes {
		calls.Go(func() error {
			err := t.Cluster.UndoPrepareReboot(ctx, n.ID)
			failed[i] = err != nil
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		t.say("%s may still wait for a reboot, until it restarts or gets `prepare-reboot --undo`: %v", t.nodes[slices.Index(failed, true)].Name, err)
	}
}

// each begins no more calls after a failure, and lets those end that have begun.
func each(nodes []client.Node, do func(client.Node) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(commandsAtOnce)
	for _, n := range nodes {
		calls.Go(func() error {
			if failed.Err() != nil {
				return nil
			} else if err := do(n); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// harmHere also learns what the command does. It objects to a change of platform once: to go on is to accept that.
func (t *turn) harmHere(before, after client.Checkup) (harm error) {
	for i, now := range after.Nodes {
		then := before.Nodes[i]
		if now.Boot != then.Boot && !t.Roll.reboots() {
			t.say("the command reboots, so the other nodes get prepare-reboot first")
			harm = errors.Join(harm, t.Progress.add(sawReboot))
		}
		if err := now.Platform.Check(then.Platform); err != nil && !t.Progress.has(sawNewPlatform) {
			harm = errors.Join(harm, t.Progress.add(sawNewPlatform),
				fmt.Errorf("%s can no longer run an image that it made before (%w), so every app will boot if you go on", t.nodes[i].Name, err))
		}
	}
	return harm
}

func (t *turn) harmAnywhere(now sight) error {
	fallen := slices.DeleteFunc(slices.Clone(t.done), func(n client.Node) bool {
		return !slices.Contains(now.Down, n.ID) || slices.Contains(t.baseline.Down, n.ID)
	})
	failing := slices.DeleteFunc(slices.Clone(now.failing), func(name string) bool { return slices.Contains(t.baseline.failing, name) })
	switch {
	case len(fallen) > 0:
		return fmt.Errorf("nodes have gone down after their turn: %s", names(fallen))
	case len(failing) > 0:
		return fmt.Errorf("apps have begun to fail: %s", few(failing))
	case now.Forks > t.baseline.Forks:
		return errors.New("a history has forked: see `tidewell forks`")
	}
	return nil
}
