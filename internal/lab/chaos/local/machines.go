package local

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/user/dev"
)

// Machines are pretend ones, each with a network namespace and a disk, on which one command runs any number of nodes.
type Machines struct{ cluster *Cluster }

// MachineAddress returns the address that the machine of that number gets, which is also its name.
func MachineAddress(number int) string { return hostIP(number).String() }

// StartMachines runs a command on each. The process must be Isolated.
func StartMachines(dir string, count int, diskGiB int64, command func(address, disk string) []string) (Machines, error) {
	c := &Cluster{opts: Options{Dir: dir}}
	if err := becomeRouter(); err != nil {
		return Machines{}, err
	}
	for i := range count {
		h, err := newHost(i)
		if err != nil {
			return Machines{}, err
		}
		n := &dev.Node{Name: MachineAddress(i), Dir: filepath.Join(dir, fmt.Sprint("m", i))}
		n.Argv = append(h.enter(), command(n.Name, n.Dir)...)
		c.nodes, c.dev.Nodes = append(c.nodes, &node{Node: n, host: h}), append(c.dev.Nodes, n)
	}
	err := c.plugDisks(diskGiB << 30)
	if err == nil {
		err = start(c.nodes)
	}
	if err != nil {
		return Machines{}, errors.Join(err, c.Close())
	}
	return Machines{c}, nil
}

// Strike holds a fault on some machines until hold returns, and a Wipe for good. The others hear nothing of it. Kinds may overlap.
func (m Machines) Strike(kind history.Kind, addresses []string, hold func() error) error {
	s := &strike{Cluster: m.cluster, depth: slices.Index([]history.Kind{history.PowerLoss, history.Isolate, history.Pause, history.Wipe}, kind)}
	struck := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !slices.Contains(addresses, n.Name) })
	switch kind {
	case history.PowerLoss:
		return s.withoutPower(struck, hold)
	case history.Isolate:
		return errors.Join(s.routesAround(netlink.RuleAdd, struck), hold(), s.routesAround(netlink.RuleDel, struck))
	case history.Pause:
		for _, n := range struck {
			defer n.pause()()
		}
		return hold()
	case history.Wipe:
		return errors.Join(s.routesAround(netlink.RuleAdd, struck), endForGood(struck))
	}
	return fmt.Errorf("a machine cannot have the fault %s", kind)
}

// Close ends all that runs on the machines, and unplugs their disks.
func (m Machines) Close() error { return m.cluster.Close() }

// RemoveData deletes the disks.
func (m Machines) RemoveData() error { return m.cluster.RemoveData() }
