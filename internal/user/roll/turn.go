package roll

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/wait"
)

const (
	pollGap, reportGap = 500 * time.Millisecond, 5 * time.Second
	// stopTime is how long a node may answer on after its command. It outlasts an orderly stop.
	stopTime       = 3 * time.Minute
	commandsAtOnce = 64
)

// turn restarts some nodes together.
type turn struct {
	*Roll
	nodes   []client.Node
	label   string
	reboots bool
}

func (t *turn) say(format string, args ...any) {
	fmt.Fprintf(t.Out, "%s: %s\n", t.label, fmt.Sprintf(format, args...))
}

// take counts the nodes as done only if all went well, so the next run repeats a turn that did harm.
func (t *turn) take(ctx context.Context) error {
	before, err := t.await(ctx, t.lacks)
	if err != nil {
		return fmt.Errorf("it was not touched, as %w", err)
	}
	if t.baseline == nil {
		t.baseline = &before
	} else if err := t.harmElsewhere(before); err != nil {
		return err
	}
	began := time.Now()
	if err := t.restart(ctx); err != nil {
		return err
	}
	ordered := time.Now()
	after, err := t.await(ctx, func(now client.Checkup) (string, error) {
		for i, n := range now.Nodes {
			if name := t.nodes[i].Name; n.Replaced {
				return "", fmt.Errorf("%s has come back as a new node, without its replicas", name)
			} else if n.Run == before.Nodes[i].Run && time.Since(ordered) > stopTime {
				return "", fmt.Errorf("the command has not restarted %s", name)
			} else if n.Run == before.Nodes[i].Run {
				return name + " has not stopped yet", nil
			}
		}
		return t.lacks(now)
	})
	if err != nil {
		return err
	}
	if err := errors.Join(t.harmHere(before, after), t.harmElsewhere(after)); err != nil {
		return err
	}
	t.say("back, with full redundancy, after %v", time.Since(began).Round(time.Second))
	return t.Progress.add(t.ids()...)
}

func (t *turn) ids() (ids []string) {
	for _, n := range t.nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

// lacks says why the cluster cannot do without these nodes now, if it cannot.
func (t *turn) lacks(now client.Checkup) (string, error) {
	for i, n := range now.Nodes {
		switch node := t.nodes[i]; {
		case n.Silence != "" || slices.Contains(now.Down, node.ID):
			return node.Name + " does not answer", nil
		case n.Obstacles > 0:
			return fmt.Sprintf("%d of the apps and shards on %s lack redundancy (%s)", n.Obstacles, node.Name, n.Obstacle), nil
		}
	}
	return "", nil
}

// await asks until judge has no more to wait for. The node that it asks may be one of those that restart.
func (t *turn) await(ctx context.Context, judge func(client.Checkup) (awaited string, harm error)) (client.Checkup, error) {
	asking, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	awaited, said, saidAt := "the cluster does not answer", "", time.Now()
	for {
		now, err := t.Cluster.Checkup(asking, t.ids())
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status < http.StatusInternalServerError {
			return now, fmt.Errorf("the cluster refuses the call: %w", err)
		} else if err == nil {
			if awaited, err = judge(now); awaited == "" {
				return now, err
			}
		} else if asking.Err() == nil {
			awaited = "the node in TIDEWELL_API does not answer"
		}
		if awaited != said && time.Since(saidAt) >= reportGap {
			t.say("waiting, as %s", awaited)
			said, saidAt = awaited, time.Now()
		}
		if !wait.For(asking, pollGap) {
			return now, fmt.Errorf("after %v, %s", t.Timeout, awaited)
		}
	}
}

// restart prepares all nodes before it stops any, since one of them may be taking these calls.
func (t *turn) restart(ctx context.Context) error {
	targets := t.nodes
	if t.reboots {
		t.say("saving apps for a reboot")
		if err := each(t.nodes, func(n client.Node) error { return t.Cluster.PrepareReboot(ctx, n.ID, io.Discard) }); err != nil {
			return fmt.Errorf("prepare-reboot failed for %w", err)
		}
		machines := map[string]bool{}
		targets = slices.DeleteFunc(slices.Clone(t.nodes), func(n client.Node) bool {
			defer func() { machines[n.Machine] = true }()
			return machines[n.Machine]
		})
	}
	t.say("restarting")
	if err := each(targets, func(n client.Node) error { return t.Restart(ctx, n) }); err != nil {
		return fmt.Errorf("the command failed for %w", err)
	}
	return nil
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
	var failing []string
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
		failing = append(failing, slices.DeleteFunc(now.Failing, func(name string) bool { return slices.Contains(then.Failing, name) })...)
	}
	if slices.Sort(failing); len(failing) > 0 {
		harm = errors.Join(harm, fmt.Errorf("apps have begun to fail: %s", few(slices.Compact(failing))))
	}
	return harm
}

func (t *turn) harmElsewhere(now client.Checkup) error {
	fallen := slices.DeleteFunc(slices.Clone(t.done), func(n client.Node) bool {
		return !slices.Contains(now.Down, n.ID) || slices.Contains(t.baseline.Down, n.ID)
	})
	if len(fallen) > 0 {
		return fmt.Errorf("nodes have gone down after their turn: %s", names(fallen))
	} else if now.Forks > t.baseline.Forks {
		return errors.New("a history has forked: see `tidewell forks`")
	}
	return nil
}
