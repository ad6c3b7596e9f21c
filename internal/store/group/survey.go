package group

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

const (
	answerTimeout  = time.Second
	repeatInterval = 250 * time.Millisecond
)

// reports is what some nodes said of their replicas of one group.
type reports map[peer.ID]wire.Status

func (r reports) nodes() []peer.ID { return slices.Sorted(maps.Keys(r)) }

func (r reports) answered(id peer.ID) bool {
	_, ok := r[id]
	return ok
}

// leader returns the node that leads the latest term, or 0.
func (r reports) leader() (leader peer.ID) {
	var term uint64
	for _, id := range r.nodes() {
		if r[id].Term > term {
			term, leader = r[id].Term, 0
		}
		if r[id].Term == term && r[id].Leading {
			leader = id
		}
	}
	return leader
}

func (r reports) newestMembers() (newest wal.Members) {
	for _, status := range r {
		if status.Members.Index > newest.Index {
			newest = status.Members
		}
	}
	return newest
}

// survey is one question to some nodes, repeated to those that do not answer.
type survey struct {
	question wire.Message
	nodes    []peer.ID
	got      reports
	enough   func(reports) bool
	done     func(reports)
	endAt    time.Time
	cancel   func()
}

type surveys struct {
	host *Host

	mu        sync.Mutex
	open      map[uint64]*survey
	lastRound uint64
}

// surveyRound returns the round that a Report in answer to m carries.
func surveyRound(m *wire.Message) uint64 {
	if m.Kind < wire.Ask {
		return 0
	}
	return m.Round
}

// begin calls done once: when all have answered, when enough says so, or at the timeout.
func (ss *surveys) begin(question wire.Message, nodes []peer.ID, timeout time.Duration, enough func(reports) bool, done func(reports)) {
	ss.mu.Lock()
	ss.lastRound++
	question.Round = ss.lastRound
	sv := &survey{
		question: question, nodes: nodes, got: reports{}, enough: enough, done: done,
		endAt: ss.host.opts.Scheduler.Now().Add(timeout), cancel: func() {},
	}
	ss.open[question.Round] = sv
	ss.mu.Unlock()
	ss.ask(sv)
}

func (ss *surveys) ask(sv *survey) {
	ss.mu.Lock()
	if ss.open[sv.question.Round] != sv {
		ss.mu.Unlock()
		return
	}
	silent := slices.DeleteFunc(slices.Clone(sv.nodes), sv.got.answered)
	if len(silent) == 0 || !ss.host.opts.Scheduler.Now().Before(sv.endAt) || ss.host.ctx.Err() != nil {
		ss.endAndUnlock(sv)
		return
	}
	patience := min(core.Patience(ss.host.trips.to, ss.host.opts.Self, silent), sv.endAt.Sub(ss.host.opts.Scheduler.Now()))
	sv.cancel = ss.host.opts.Scheduler.After(max(repeatInterval, patience), func() { ss.ask(sv) })
	ss.mu.Unlock()
	for _, id := range silent {
		ss.host.send(id, &sv.question)
	}
}

func (ss *surveys) hear(from peer.ID, m *wire.Message) {
	ss.mu.Lock()
	if sv := ss.open[m.Round]; sv != nil && sv.question.Group == m.Group && slices.Contains(sv.nodes, from) {
		if sv.got[from] = *m.Status; len(sv.got) == len(sv.nodes) || sv.enough != nil && sv.enough(sv.got) {
			ss.endAndUnlock(sv)
			return
		}
	}
	ss.mu.Unlock()
}

func (ss *surveys) endAndUnlock(sv *survey) {
	delete(ss.open, sv.question.Round)
	sv.cancel()
	ss.mu.Unlock()
	sv.done(sv.got)
}

func (ss *surveys) await(ctx context.Context, question wire.Message, nodes []peer.ID, timeout time.Duration, enough func(reports) bool) (reports, error) {
	result := make(chan reports, 1)
	ss.begin(question, nodes, timeout, enough, func(got reports) { result <- got })
	select {
	case got := <-result:
		return got, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-ss.host.ctx.Done():
		return nil, ErrClosed
	}
}

// ask tells some nodes of this replica, and returns what they say of theirs.
func (s *slot) ask(ctx context.Context, own wire.Status, nodes []peer.ID, enough func(reports) bool) (reports, error) {
	return s.host.surveys.await(ctx, wire.Message{Kind: wire.Ask, Group: string(s.id), Status: &own}, nodes, answerTimeout, enough)
}

// ErrGone means that all of a group's members answered, and no quorum could obey.
var ErrGone = errors.New("its voters have destroyed it, given it up or lost it")

// insist repeats a Create or a Destroy until a quorum reports the wanted presence, and
// this node too if it is a member.
func (h *Host) insist(ctx context.Context, order wire.Message, members wal.Members, want wire.Presence) error {
	const patience = 5 * time.Second
	self := h.opts.Self
	obeyed := func(got reports) bool {
		did := func(id peer.ID) bool { return got.answered(id) && got[id].Presence == want }
		return members.Quorum(did) && (!members.Has(self) || got.answered(self))
	}
	for {
		got, err := h.surveys.await(ctx, order, members.All(), patience, obeyed)
		switch {
		case err != nil:
			return fmt.Errorf("wait for a quorum of %v: %w", members.Voters, err)
		case obeyed(got):
			return nil
		case len(got) == len(members.All()):
			return ErrGone
		}
	}
}
