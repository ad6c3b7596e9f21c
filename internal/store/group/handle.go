package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/wait"
)

// Handle pins a replica in memory. It is safe for concurrent use.
type Handle struct {
	slot   *slot
	closed atomic.Bool
}

// use calls the core if the replica is loaded.
func (g *Handle) use(call func(*core.Core)) *replica {
	s := g.slot
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.live
	if r != nil {
		r.run(call)
	}
	return r
}

// look reads the core if the replica is loaded.
func (g *Handle) look(read func(*core.Core)) {
	g.slot.mu.Lock()
	defer g.slot.mu.Unlock()
	if r := g.slot.live; r != nil {
		read(r.core)
	}
}

// request makes a request that only a leader can serve.
func (g *Handle) request(begin func(*core.Core) *core.Request) (request *core.Request) {
	g.use(func(c *core.Core) { request = begin(c) })
	if request == nil {
		return core.Failed(ErrNotLeader)
	}
	return request
}

// await waits for a request, and withdraws it if ctx ends first.
func (g *Handle) await(ctx context.Context, request *core.Request) (index uint64, verdict any, err error) {
	if g.slot.host.await(ctx, request.Done()) != nil {
		g.use(func(c *core.Core) { c.Withdraw(request, context.Cause(ctx)) })
	}
	return (*Proposal)(request).Wait(ctx)
}

// Machine returns the replica's machine. A replica that is rebuilt, or reloaded after disk
// trouble, gets a new one, but never during one leadership: ask again after each Lead.
func (g *Handle) Machine() Machine {
	g.slot.mu.Lock()
	defer g.slot.mu.Unlock()
	return g.slot.machine
}

// Lead makes this replica the leader, with all earlier commits applied. It is free when that is
// already so, as far as this replica knows. It deposes any other leader. A replica that is behind
// catches up first, or fails with *Behind. Without a quorum it tries until ctx ends.
func (g *Handle) Lead(ctx context.Context) error {
	_, _, err := g.lead(ctx, nil)
	return err
}

// LeadWith is Lead and Propose in one: the record rides with the new leader's first entry, which
// saves a round trip and a sync. Unless it fails with ErrOutcomeUnknown, a failure means that the
// record will never commit.
func (g *Handle) LeadWith(ctx context.Context, record []byte) (index uint64, verdict any, err error) {
	if err := checkRecord(record); err != nil {
		return 0, nil, err
	}
	return g.lead(ctx, slices.Clone(record))
}

func (g *Handle) lead(ctx context.Context, record []byte) (index uint64, verdict any, err error) {
	var request *core.Request
	begin := func(c *core.Core) {
		if g.slot.seekVouchers(); g.slot.tiedAt.IsZero() {
			request = c.Lead(record)
		} else {
			request = core.Failed(ErrForked)
		}
	}
	for request == nil {
		if g.use(begin) == nil {
			if _, err := g.slot.awaitLoad(ctx); err != nil {
				return 0, nil, fmt.Errorf("lead group %s: %w", g.slot.id, err)
			}
		}
	}
	if index, verdict, err = g.await(ctx, request); err != nil {
		return 0, nil, fmt.Errorf("lead group %s: %w", g.slot.id, err)
	}
	return index, verdict, nil
}

// Leader returns the leader as far as this replica knows, or 0.
func (g *Handle) Leader() (leader peer.ID) {
	g.look(func(c *core.Core) { leader = c.Leader() })
	return leader
}

// FindLeader asks the members who leads now, and disturbs nobody. It returns 0 if none of those
// that answer within a second does. It neither asks nor waits for the nodes in except.
func (g *Handle) FindLeader(ctx context.Context, except ...peer.ID) (peer.ID, error) {
	own, err := g.slot.awaitStatus()
	if err != nil {
		return 0, err
	}
	nodes := slices.DeleteFunc(own.Members.All(), func(id peer.ID) bool { return slices.Contains(except, id) })
	got, err := g.slot.ask(ctx, own, nodes, func(got reports) bool {
		return got.leader() != 0 && own.Members.Quorum(got.answered)
	})
	return got.leader(), err
}

// Deposed returns a channel that is closed once this replica's present leadership has ended, or
// already if it does not lead or has yet to apply the earlier commits.
func (g *Handle) Deposed() (deposed <-chan struct{}) {
	g.look(func(c *core.Core) { deposed = c.Deposed() })
	if deposed == nil {
		return core.Failed(ErrNotLeader).Done()
	}
	return deposed
}

func checkRecord(record []byte) error {
	if len(record) == 0 || len(record) > MaxRecordBytes {
		return fmt.Errorf("record of %d bytes is outside 1 to %d", len(record), MaxRecordBytes)
	}
	return nil
}

// Propose appends a copy of a record, in the order of the calls. It never blocks and never forwards.
func (g *Handle) Propose(record []byte) *Proposal {
	if err := checkRecord(record); err != nil {
		return (*Proposal)(core.Failed(err))
	}
	return (*Proposal)(g.request(func(c *core.Core) *core.Request { return c.Propose(record) }))
}

// Confirm returns nil once a quorum has confirmed this leader, in a round that began after the
// call, and all records of earlier leaders are applied. The machine then reflects every proposal
// that has succeeded anywhere. It waits for no disk, nor for this leader's own open proposals.
func (g *Handle) Confirm(ctx context.Context) error {
	return g.slot.host.awaitShared(ctx, g.request((*core.Core).Confirm))
}

// Progress returns how far this leader's log is on its own disk, and how far on a quorum's. If the
// second is ahead, the others commit without it. Both are 0 unless this replica leads.
func (g *Handle) Progress() (stored, committed uint64) {
	g.look(func(c *core.Core) { stored, committed = c.Progress() })
	return stored, committed
}

// Backlog returns the bytes between the two figures of Progress, if the second is ahead.
func (g *Handle) Backlog() (bytes int) {
	g.look(func(c *core.Core) { bytes = c.Backlog() })
	return bytes
}

// Probe gives the members' disks something to write if all is committed, so that Progress compares them.
func (g *Handle) Probe() { g.use((*core.Core).Probe) }

// await waits until done is closed, or returns why ctx has ended.
func (h *Host) await(ctx context.Context, done <-chan struct{}) error {
	if wait.Closed(done) {
		return nil
	}
	resume := h.opts.Scheduler.Ticket()
	_ = wait.On(ctx, done)
	if resume(); wait.Closed(done) {
		return nil
	}
	return context.Cause(ctx)
}

func (h *Host) awaitShared(ctx context.Context, request *core.Request) error {
	if err := h.await(ctx, request.Done()); err != nil {
		return err
	}
	return request.Err
}

// Members returns the membership.
func (g *Handle) Members() Members {
	members, _ := g.slot.host.Members(g.slot.id) // empty if the replica is gone
	return members
}

// Enrol adds a node as a learner, though it may be down. Call it on the leader.
func (g *Handle) Enrol(ctx context.Context, learner peer.ID) error {
	_, _, err := g.await(ctx, g.request(func(c *core.Core) *core.Request { return c.Enrol(learner) }))
	return annotate("add a learner", err)
}

// Replace swaps a member for a new voter, which is first filled as a learner. Zero for old only
// adds, and zero for fresh only removes. Call it on the leader; it can be repeated after a failure.
// A failure may leave the learner, until a later Replace removes it.
func (g *Handle) Replace(ctx context.Context, old, fresh peer.ID) error {
	return g.change(ctx, fresh, func(c *core.Core) *core.Request { return c.Replace(old, fresh) })
}

// Train fills a node as a learner, so that a Replace with it takes only one joint change. Call it on the leader.
func (g *Handle) Train(ctx context.Context, fresh peer.ID) error {
	return g.change(ctx, fresh, func(c *core.Core) *core.Request { return c.Train(fresh) })
}

func (g *Handle) change(ctx context.Context, fresh peer.ID, begin func(*core.Core) *core.Request) error {
	members := g.Members()
	if registry := g.slot.host.opts.Registry; registry != nil && fresh != 0 && !slices.Contains(members.Voters, fresh) {
		if err := registry.Expect(ctx, g.slot.id, members, fresh); err != nil {
			return fmt.Errorf("register a new member of group %s: %w", g.slot.id, err)
		}
	}
	replace := func(c *core.Core) *core.Request {
		if !slices.Equal(c.Status().Members.Voters, members.Voters) {
			return core.Failed(errors.New("its voters have changed meanwhile"))
		}
		return begin(c)
	}
	if _, _, err := g.await(ctx, g.request(replace)); err != nil {
		return fmt.Errorf("change members of group %s: %w", g.slot.id, err)
	}
	return nil
}

// Close unpins the replica.
func (g *Handle) Close() {
	if !g.closed.Swap(true) {
		g.slot.pin(-1)
	}
}

// Proposal is a record on its way.
type Proposal core.Request

// Done is closed once Wait would not block.
func (p *Proposal) Done() <-chan struct{} { return (*core.Request)(p).Done() }

// Wait returns once the record is on a quorum's disks and applied here. If it fails with
// ErrOutcomeUnknown, as when ctx ends, the record may yet commit. After any other error it never will.
// A leader that is replacing itself fails with *Behind.
func (p *Proposal) Wait(ctx context.Context) (index uint64, verdict any, err error) {
	if wait.On(ctx, p.Done()) != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx))
	}
	return p.Index, p.Verdict, p.Err
}
