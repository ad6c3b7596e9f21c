package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"tidewell/internal/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

func (s *strike) wipe() error {
	return s.loseDisk(history.Wipe, func() error { return os.RemoveAll(s.victim.Dir) })
}

// rollBack copies a node's folder, lets the node work on, and puts the copy back.
func (s *strike) rollBack() error {
	// A copy from the last second or so of a node's work can go unseen, as docs/cluster.md says.
	const leastAge = 4 * time.Second
	old := s.victim.Dir + ".old"
	defer os.RemoveAll(old)
	err := s.takeDown(history.Kill, exec.Command("cp", "-a", s.victim.Dir, old).Run, s.victim)
	if err != nil || !wait.For(s.ctx, max(leastAge, s.hold)) {
		return err
	}
	return s.loseDisk(history.Rollback, func() error { return errors.Join(os.RemoveAll(s.victim.Dir), os.Rename(old, s.victim.Dir)) })
}

// loseDisk returns once the loss is repaired, because a stack survives only one at a time.
func (s *strike) loseDisk(kind history.Kind, change func() error) error {
	if err := s.takeDown(kind, change, s.victim); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), healPatience)
	defer cancel()
	for {
		err := s.repaired(ctx)
		if err == nil {
			return nil
		}
		if !wait.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("wait for repair: %w", err)
		}
	}
}

// repaired reports a replica that is on no present node.
func (c *Cluster) repaired(ctx context.Context) error {
	api := client.New(c.nodes[0].API, c.dev.Token)
	defer api.Close()
	apps, err := api.Apps(ctx, client.AppQuery{})
	for _, a := range apps {
		present := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(a.Replicas, n.Name) })
		if len(present) != 3 || len(a.Replicas) != 3 {
			return fmt.Errorf("%s has its replicas on %v", a.Name, a.Replicas)
		}
	}
	return err
}
