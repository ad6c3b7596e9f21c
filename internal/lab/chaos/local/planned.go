package local

import (
	"context"
	"io"
	"slices"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
)

// restartNext restarts the nodes in turn, and so upgrades those that began with an earlier program.
func (s *strike) restartNext() error {
	s.victim = s.nodes[s.restarts%len(s.nodes)]
	s.restarts++
	s.victim.Argv[len(s.victim.host.enter())] = s.opts.Binary
	return s.restart()
}

// reboot does what an operator does for a new kernel.
func (s *strike) reboot() error {
	ctx, cancel := context.WithTimeout(context.Background(), healPatience)
	defer cancel()
	api := client.New(s.others[0].API, s.dev.Token)
	defer api.Close()
	return s.during(history.Reboot, "", []*node{s.victim}, func() error {
		order := history.Order{Span: history.Span{Start: history.Now()}, Verb: history.PrepareReboot, Target: s.victim.Name}
		if err := api.PrepareReboot(ctx, s.victim.Name, io.Discard); err != nil {
			order.Error = err.Error()
		}
		order.End = history.Now()
		s.record.Add(history.Entry{Order: &order})
		return s.takeDown(history.Restart, s.beforeReboot(s.victim), s.victim)
	})
}

// zone returns the victim and the nodes that share its zone.
func (s *strike) zone() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.zone != s.victim.zone })
}
