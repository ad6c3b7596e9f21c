package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/operator"
	"tidewell/internal/peer"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
)

// mostRollRuns is how often an operator starts a roll again that has stopped for a fault.
const mostRollRuns = 3

var errOperatorLeft = errors.New("the roll was killed")

func (n *node) keyFile() string { return n.Dir + ".key" }

// rollReboots reboots every machine by `tidewell roll`.
func (s *strike) rollReboots() error {
	return s.during(history.Reboot, "in a roll", s.nodes, func() error {
		return s.roll((*node).findMarks, "--reboot") // the roll waits until it sees a reboot
	})
}

// changeKey takes the manual's two rolls.
func (s *strike) changeKey() error {
	key := []byte(rand.Text() + rand.Text())
	err := s.roll(func(n *node) func() error {
		return func() error { return os.WriteFile(n.keyFile()+".next", key, 0o600) }
	})
	if err != nil {
		return err
	}
	return s.roll(func(n *node) func() error {
		return func() error {
			if err := os.Rename(n.keyFile()+".next", n.keyFile()); !errors.Is(err, fs.ErrNotExist) { // a turn may be repeated
				return err
			}
			return nil
		}
	})
}

// roll restarts every node, and does what change returns while that is off. In one turn the node is killed in its stop.
// After another the roll is killed, and started again while a fault keeps a node away. It must wait for that to end,
// unless the next node shares no group with that one.
func (s *strike) roll(change func(*node) (whileOff func() error), flags ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(len(s.nodes))*healPatience)
	defer cancel()
	s.second = nil
	victimID, err := s.idOf(ctx, s.victim)
	if err != nil {
		return err
	}
	roll := operator.Roll{Binary: s.opts.Binary, Cluster: &s.dev, Via: s.others[0].Node, Dir: s.opts.Dir, Purpose: rand.Text(), Flags: flags}
	turns, crashesAt, leavesAt := 0, s.random.IntN(len(s.nodes)), s.random.IntN(len(s.nodes))
	var away atomic.Bool
	healed := make(chan struct{})
	restart := func(named *dev.Node) (err error) {
		if away.Load() {
			if err := checkVotesInNone(named.Dir, victimID); err != nil {
				return fmt.Errorf("the roll has restarted %s while %s was away: %w", named.Name, s.victim.Name, err)
			}
		}
		if turns > leavesAt {
			<-healed // so that the record has one fault after the other
		}
		turn := *s
		turn.victim = s.nodes[slices.Index(s.dev.Nodes, named)]
		if turns == crashesAt {
			err = turn.killInStop("in a roll", change(turn.victim))
		} else {
			err = turn.takeDown(history.Restart, change(turn.victim), turn.victim)
		}
		if turns++; err == nil && turns == leavesAt+1 {
			return errOperatorLeft
		}
		return err
	}
	if err := roll.Run(ctx, restart); !errors.Is(err, errOperatorLeft) {
		return err
	}

	rest, fault := make(chan error, 1), *s
	fault.second = func() error {
		away.Store(true)
		defer away.Store(false)
		go func() { rest <- roll.Run(ctx, restart) }()
		wait.For(s.ctx, s.hold)
		return nil
	}
	fault.ctx = ctx // or a run that ends would skip that
	err = s.rejoin(chaos.Pick(s.random, []func(*strike) error{(*strike).killVictim, (*strike).pauseVictim, (*strike).partition})(&fault))
	if close(healed); err != nil {
		return err
	}
	err = <-rest
	for runs := 1; runs < mostRollRuns && errors.As(err, new(*operator.Stopped)); runs++ {
		err = roll.Run(ctx, restart)
	}
	return err
}

func (s *strike) idOf(ctx context.Context, n *node) (string, error) {
	api := client.New(s.others[0].API, s.dev.Token)
	defer api.Close()
	listed, err := api.Nodes(ctx, client.NodeQuery{})
	if at := slices.IndexFunc(listed, func(l client.Node) bool { return l.Name == n.Name && l.State != "down" }); at >= 0 {
		return listed[at].ID, nil
	}
	return "", errors.Join(fmt.Errorf("%s is not listed as up", n.Name), err)
}

// checkVotesInNone fails if a log in a node's folder has the other node among its voters. It asks neither of them.
func checkVotesInNone(dir, other string) error {
	logs, err := filepath.Glob(filepath.Join(dir, "groups", "*", wal.FileName))
	for _, path := range logs {
		log, err := wal.Read(disk.OS{}, filepath.Dir(path)) // one that is being written still gives its members
		if err != nil && len(log.Members.Voters) == 0 && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if slices.ContainsFunc(slices.Concat(log.Members.Voters, log.Members.Outgoing), func(id peer.ID) bool { return id.String() == other }) {
			return fmt.Errorf("both hold %s", filepath.Base(filepath.Dir(path)))
		}
	}
	return err
}
