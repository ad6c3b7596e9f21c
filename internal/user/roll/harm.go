package roll

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewell/internal/cluster/placement"
	"tidewell/internal/front/client"
	"tidewell/internal/wait"
)

// In a large fleet some node is always going down and some app beginning to fail, whatever a roll does. So it goes on
// beside one node in 100 and one app in 1,000, and names them at its end. A smaller cluster stops at the first.
func usualNodes(among int) int { return among / 100 }
func usualApps(among int) int  { return among / 1000 }

// harmHere also learns what the command does. It objects to a change of platform once: to go on is to accept that.
func (t *turn) harmHere(before, after sight) (harm error) {
	for _, n := range t.nodes {
		then, now := before.ofTurn[n.ID], after.ofTurn[n.ID]
		if now.Boot != then.Boot && !t.Roll.reboots() {
			t.say("the command reboots, so the other nodes get prepare-reboot first")
			harm = errors.Join(harm, t.Progress.add(sawReboot))
		}
		if err := now.Platform.Check(then.Platform); err != nil && !t.Progress.has(sawNewPlatform) {
			harm = errors.Join(harm, t.Progress.add(sawNewPlatform),
				fmt.Errorf("%s can no longer run an image that it made before (%w), so every app will boot if you go on", n.Name, err))
		}
	}
	return harm
}

// awaitBoots brings a sight up to date once the apps that were starting in it are up or have failed. A large fleet always
// has later ones, and some that take long, so only its last turn waits for all.
func (t *turn) awaitBoots(ctx context.Context, seen *sight) error {
	starting := func(n client.NodeCheckup) []string { return n.Starting }
	pending, usual := seen.apps(seen.nodes(), starting), usualApps(len(seen.ofAll)*seen.replicasPerNode()/placement.Copies)
	if t.isLast {
		usual = 0
	}
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	for len(pending) > usual {
		if !wait.For(ctx, pollGap) {
			return fmt.Errorf("after %v, apps are still starting: %s", t.Timeout, few(slices.Sorted(maps.Keys(pending))))
		}
		if absent, err := t.hearAll(ctx, seen); err == nil && len(absent) == 0 { // else it asks again
			still := seen.apps(seen.nodes(), starting)
			maps.DeleteFunc(pending, func(name string, _ bool) bool { return !still[name] })
		}
	}
	return nil
}

// harmAnywhere returns what stops the roll, and keeps any lesser harm for its end.
func (r *Roll) harmAnywhere(now sight, touched []client.Node) error {
	if len(touched) == 0 {
		return nil
	}
	fallen := slices.DeleteFunc(slices.Clone(touched), func(n client.Node) bool {
		return !slices.Contains(now.down, n.ID) || slices.Contains(r.baseline.down, n.ID)
	})
	failing, areMany := now.failuresSince(*r.baseline, now.nodes())
	_, areManyOnTouched := now.failuresSince(*r.baseline, ids(touched))
	var harms []error
	if len(fallen) > 0 {
		harms = append(harms, fmt.Errorf("nodes have gone down after their turn: %s", names(fallen)))
	}
	if len(failing) > 0 {
		harms = append(harms, fmt.Errorf("apps have begun to fail: %s", few(failing)))
	}
	if r.lesserHarm = errors.Join(harms...); len(fallen) > usualNodes(len(touched)) || areMany || areManyOnTouched {
		return r.lesserHarm
	} else if now.forks > r.baseline.forks {
		return errors.New("a history has forked: see `tidewell forks`")
	}
	return nil
}

// failuresSince returns the apps on some nodes that have begun to fail, and whether they are more than usual.
// One that kept crashing before may go on so, as long as it still comes up.
func (s sight) failuresSince(then sight, nodes []string) (begun []string, areMany bool) {
	failing := func(n client.NodeCheckup) []string { return n.Failing }
	wasUnsteady := then.apps(then.nodes(), func(n client.NodeCheckup) []string { return n.Unsteady })
	begun = except(s.apps(nodes, func(n client.NodeCheckup) []string {
		return slices.DeleteFunc(slices.Clone(n.Failing), func(name string) bool { return wasUnsteady[name] && slices.Contains(n.Crashed, name) })
	}), then.apps(then.nodes(), failing))
	usual := usualApps(len(nodes) * s.replicasPerNode() / placement.Copies)
	if usual == 0 {
		return begun, len(begun) > 0
	}
	ended := except(then.apps(nodes, failing), s.apps(s.nodes(), failing))
	return begun, len(begun)-len(ended) > usual
}

func (s sight) nodes() []string { return slices.Collect(maps.Keys(s.ofAll)) }

func (s sight) apps(nodes []string, named func(client.NodeCheckup) []string) map[string]bool {
	apps := map[string]bool{}
	for _, id := range nodes {
		for _, name := range named(s.ofAll[id]) {
			apps[name] = true
		}
	}
	return apps
}

// replicasPerNode leaves out the nodes that name none, as those of an earlier release do.
func (s sight) replicasPerNode() int {
	var replicas, nodes int
	for _, n := range s.ofAll {
		if replicas += n.Apps; n.Apps > 0 {
			nodes++
		}
	}
	return replicas / max(nodes, 1)
}

func except(some, others map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(some)), func(name string) bool { return others[name] })
}
