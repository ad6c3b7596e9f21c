package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// registryTimeout bounds how long a replica that outlives another stays unloaded for the registry.
const registryTimeout = 5 * time.Second

// ErrMayLack refuses to go on from a replica that may lack a record which was acknowledged.
var ErrMayLack = errors.New("this replica is not sure to have every record")

// Outlive has this replica and heir be the voters of a group that has no quorum without nodes that are gone or unfit.
// Unlike Salvage it loses nothing: it refuses unless this replica has every commit. The two commit nothing until heir has a copy.
//
// An unfit node must have forsaken its replica, unless the registry keeps the group's nodes:
// else its word would pass an old disk of this node.
func (h *Host) Outlive(id ID, heir peer.ID, unfit ...peer.ID) error {
	s := h.find(id)
	if s == nil {
		return fmt.Errorf("go on with group %s: %w", id, ErrUnknown)
	} else if heir == 0 || heir == h.opts.Self {
		return fmt.Errorf("go on with group %s: it needs another node", id)
	}
	return annotate("go on with group "+string(id), s.awaitJob(func() error {
		return s.salvage(h.opts.Gone, unfit, h.pairWith(heir), keepingAll)
	}))
}

// followAll returns the start of a log that follows one with every commit, and names its voters in the registry.
// The replica is unloaded and answers nobody meanwhile. So it takes part in no commit, and of two that ask each other at most one goes on.
func (s *slot) followAll(log wal.Contents, unfit, voters []peer.ID) (base wal.Position, _ error) {
	opts := &s.host.opts
	s.mu.Lock()
	s.stored = nil
	s.noteRead(&log)
	doubt := s.mayHaveForgotten()
	s.mu.Unlock()
	if doubt.Unbounded || log.Last().Before(doubt.Last) || !log.Members.Votes(opts.Self) {
		return base, ErrMayLack
	}
	ctx, cancel := context.WithTimeout(s.host.ctx, registryTimeout)
	defer cancel()
	heir := voters[slices.IndexFunc(voters, func(id peer.ID) bool { return id != opts.Self })]
	if err := s.checkHasAll(ctx, log, heir, unfit); err != nil {
		return base, err
	}
	base = wal.Position{Term: max(log.Term, doubt.Term) + 1, Index: log.Last().Index + 1} // a Salvage elsewhere overrules it
	if opts.Registry == nil {
		return base, nil
	}
	return base, annotate("register its voters", opts.Registry.Expect(ctx, s.id, Members{Voters: voters, Index: base.Index}, heir))
}

// checkHasAll passes if no commit can have done without this replica. It also passes if none can have done without
// both it and a witness, whose log is no better. That is so in the middle of a change between two voters and three.
func (s *slot) checkHasAll(ctx context.Context, log wal.Contents, heir peer.ID, unfit []peer.ID) error {
	opts, own := &s.host.opts, *storedStatus(&log)
	configs, err := core.Configurations(log)
	if err != nil {
		return err
	}
	var later, joining []peer.ID
	if opts.Registry != nil {
		if later, joining, err = opts.Registry.Since(ctx, s.id, log.Members.Index); err != nil {
			return fmt.Errorf("look up its nodes: %w", err)
		} else if len(later) > 0 && !slices.ContainsFunc(later, func(id peer.ID) bool { return !opts.Gone(id) }) {
			return ErrMayLack
		}
	}
	others := append([]peer.ID{heir}, later...) // they would know if this replica had been outlived itself
	for _, m := range configs {
		others = append(others, slices.Concat(m.Voters, m.Outgoing)...)
	}
	others = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(others))), func(id peer.ID) bool {
		return id == opts.Self || opts.Gone(id) || slices.Contains(unfit, id)
	})
	needed := func(nodes ...peer.ID) bool {
		return !slices.ContainsFunc(configs, func(m wal.Members) bool {
			return m.Quorum(func(id peer.ID) bool { return !slices.Contains(nodes, id) })
		})
	}
	// The unfit answer first, so that the witness's answer covers whatever they have sent it.
	ask := func(nodes []peer.ID) (reports, error) {
		defer opts.Scheduler.Ticket()()
		return s.ask(ctx, own, nodes, nil)
	}
	ofUnfit, unfitErr := ask(unfit)
	got, err := ask(others)
	if err := errors.Join(unfitErr, err); err != nil {
		return err
	}
	switch {
	case len(others) == 0 || len(ofUnfit) < len(unfit) || len(got) < len(others):
		return errors.New("a voter does not answer")
	case got.haveMovedOn(own) || ofUnfit.haveMovedOn(own):
		return ErrMayLack
	case needed(opts.Self):
		return nil
	}
	witness := others[max(slices.IndexFunc(others, log.Members.Votes), 0)]
	mayHelp := func(id peer.ID) bool { return ofUnfit.holds(id) || mayRefill(log, got[witness], witness, id) }
	// A witness may have forgotten a move that it made with the node that is gone.
	mayHaveJoined := func(id peer.ID) bool { return !log.Members.Votes(id) && !slices.Contains(others, id) && !opts.Gone(id) }
	if !needed(opts.Self, witness) || !isWitness(got[witness], own) || slices.ContainsFunc(unfit, mayHelp) || slices.ContainsFunc(joining, mayHaveJoined) {
		return ErrMayLack
	}
	return nil
}

// haveMovedOn reports whether a replica knows of members that a log does not lead to.
func (r reports) haveMovedOn(own wire.Status) bool {
	return slices.ContainsFunc(r.nodes(), func(id peer.ID) bool {
		return r[id].Members.Index > own.Members.Index && (!r.holds(id) || own.Last.Before(r[id].Last))
	})
}

// isWitness reports whether a replica's word shows that it has no commit which this one lacks, and will get none.
func isWitness(other, own wire.Status) bool {
	isSound := other.Presence == wire.Held && len(other.Awaits) == 0 && !other.Forgot && !own.Lineage().Forked(other.Lineage())
	return isSound && !other.Leading && !own.Last.Before(other.Last)
}

// mayRefill reports whether a witness could give a copy to a node that has lost its log, and go on with it.
func mayRefill(log wal.Contents, status wire.Status, witness, logless peer.ID) bool {
	pair, members := []peer.ID{min(witness, logless), max(witness, logless)}, status.Members
	if at, _ := log.At(status.Last.Index); members.Index != log.Members.Index || at != status.Last {
		return status.Last == log.Last() || slices.Equal(members.Voters, pair) || slices.Equal(members.Outgoing, pair)
	}
	log.Entries = log.Entries[:status.Last.Index-log.Base.Index]
	return core.Paired(members, log.PendingChanges(), pair)
}

// checkNotOutlived refuses the copy that one of a pair gives without a quorum, if the other has gone on without it unheard.
func (f *fetch) checkNotOutlived(ctx context.Context, log wal.Contents) error {
	opts, m := &f.host.opts, log.Members
	pair := f.host.pairWith(f.donor)
	if opts.Registry == nil || !slices.Equal(m.Voters, pair) && !slices.Equal(m.Outgoing, pair) {
		return nil
	}
	f.mu.Lock()
	hasLog := f.onDisk && !f.logLost
	f.mu.Unlock()
	if hasLog { // which would tell
		return nil
	}
	later, _, err := opts.Registry.Since(ctx, f.id, m.Index)
	if !slices.Contains(later, f.donor) && slices.ContainsFunc(later, func(id peer.ID) bool { return !opts.Gone(id) }) {
		return errors.New("the group has gone on without that node")
	}
	return annotate("look up its nodes", err)
}
