// Package operator does to a cluster on this machine what its operator would.
package operator

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"tidewell/internal/user/dev"
)

// Roll is a run of `tidewell roll`. Its command only names the node, as `reboot` only asks.
type Roll struct {
	Binary  string
	Cluster *dev.Cluster
	Via     *dev.Node // whose API it calls
	// Dir keeps its progress, so that another with the same Purpose and Flags goes on from there.
	Dir, Purpose string
	Flags        []string
}

// Run calls restart for each node that the roll names. An error of that kills the roll, and is returned as it is.
func (r Roll) Run(ctx context.Context, restart func(*dev.Node) error) error {
	var said strings.Builder
	roll := exec.CommandContext(ctx, r.Binary, slices.Concat([]string{"roll"}, r.Flags, []string{"--", "echo", r.Purpose, "{node}"})...)
	roll.Env = append(os.Environ(), "TIDEWELL_API="+r.Via.API, "TIDEWELL_TOKEN="+r.Cluster.Token, "XDG_CACHE_HOME="+r.Dir)
	roll.Stderr = &said
	orders, err := roll.StdoutPipe()
	if err == nil {
		err = roll.Start()
	}
	if err != nil {
		return err
	}
	for lines := bufio.NewScanner(orders); lines.Scan(); {
		if at := slices.IndexFunc(r.Cluster.Nodes, func(n *dev.Node) bool { return lines.Text() == r.Purpose+" "+n.Name }); at >= 0 {
			if err := restart(r.Cluster.Nodes[at]); err != nil {
				_, _ = roll.Process.Kill(), roll.Wait()
				return err
			}
		}
	}
	if err := roll.Wait(); err != nil {
		return &Stopped{err, said.String()}
	}
	return nil
}

// Stopped is the error of a roll that has ended by itself before its last turn.
type Stopped struct {
	cause error
	said  string
}

func (s *Stopped) Error() string { return fmt.Sprintf("roll: %v\n%s", s.cause, s.said) }
