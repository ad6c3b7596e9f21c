// Package schedule calls paths on apps, or runs their commands, at the times that their cron lines name,
// and wakes stacks at the times that their seals name.
//
// Every replica of a stack keeps its schedules. The stack's home tries at the due
// time and the others a little later, and the stack's log lets one of them through.
// A node has one timer for all its cron lines.
package schedule

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/robfig/cron/v3"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

const (
	fireCall = "schedule.fire"
	// backupDelay is how long the other replicas leave a due time to the home.
	backupDelay              = 3 * time.Second
	retryPause, longestPause = time.Second, time.Minute
	// giveUpAfter bounds the tries to make a call.
	giveUpAfter = 5 * time.Minute
)

// Scheduler fires the schedules of the stacks that have a replica on this node.
type Scheduler struct {
	node   context.Context
	stacks *stack.Manager
	domain string
	logger *slog.Logger
	calls  openCalls

	mu          sync.Mutex
	byStack     map[app.ID]timetable
	alarms      map[app.ID]alarm
	withWorkers map[app.ID]bool
	inOutage    sync.Map // has each app.ID for which outlastOutage runs
}

// timetable is the schedules of one release.
type timetable struct {
	version   int
	schedules []app.Schedule
}

type firing struct {
	ID      app.ID `cbor:"1,keyasint"`
	DueUnix int64  `cbor:"2,keyasint"`
	Late    bool   `cbor:"3,keyasint,omitempty"` // only for a stack at format.Five, whose replicas all know it
}

// New returns a scheduler that calls apps under their names in domain.
func New(ctx context.Context, stacks *stack.Manager, domain string) *Scheduler {
	s := &Scheduler{
		node: ctx, stacks: stacks, domain: domain, logger: stacks.Logger,
		byStack: map[app.ID]timetable{}, alarms: map[app.ID]alarm{}, withWorkers: map[app.ID]bool{},
	}
	peer.Handle(stacks.Peers, fireCall, func(call context.Context, _ peer.ID, f firing) (struct{}, error) {
		return struct{}{}, s.fireHere(ctx, call, f)
	})
	peer.Handle(stacks.Peers, idleCall, s.serveIdle)
	return s
}

// Set takes in a stack's current release. The zero Release makes it forget the stack.
func (s *Scheduler) Set(id app.ID, release app.Release) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(release.Schedules) > 0 && release.Version != s.byStack[id].version {
		go s.makeUp(id, release.Schedules)
	}
	delete(s.byStack, id)
	delete(s.withWorkers, id)
	if len(release.Schedules) > 0 {
		s.byStack[id] = timetable{release.Version, release.Schedules}
	}
	if release.RunsUnasked() {
		s.withWorkers[id] = true
	}
}

// Run fires schedules until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	nextMinute := func() time.Time { return s.now().Truncate(time.Minute).Add(time.Minute) }
	for due := nextMinute(); wait.For(ctx, due.Sub(s.now())); {
		next := nextMinute()
		s.mu.Lock()
		for id, timetable := range s.byStack {
			if len(dueAt(timetable.schedules, due)) > 0 {
				go s.ensureFired(ctx, id, due)
			}
			if next.Sub(due) > time.Minute { // the node was paused, or its clock has leapt
				go s.makeUp(id, timetable.schedules)
			}
		}
		s.mu.Unlock()
		due = next
	}
}

// now is the time as the node's neighbours correct it.
func (s *Scheduler) now() time.Time { return s.stacks.Clock.Now() }

func dueAt(schedules []app.Schedule, due time.Time) (found []app.Schedule) {
	for _, schedule := range schedules {
		parsed, err := cron.ParseStandard(schedule.Cron) // checked by the deploy
		if err == nil && parsed.Next(due.UTC().Add(-time.Second)).Equal(due) {
			found = append(found, schedule)
		}
	}
	return found
}

func (s *Scheduler) ensureFired(ctx context.Context, id app.ID, due time.Time) {
	if state, _ := s.stacks.Peek(id); state.Suspended != 0 { // it may be resumed before this replica's turn
		return
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	s.persist(ctx, id, due, backupDelay, func(state ledger.State) bool {
		return state.Suspended != 0 || slices.Contains(state.FiredUnix, due.Unix())
	}, func(ctx context.Context) error {
		return s.fireAtHome(ctx, firing{ID: id, DueUnix: due.Unix()})
	})
	if ctx.Err() != nil {
		s.outlastOutage(id)
	}
}

func (s *Scheduler) fireAtHome(ctx context.Context, f firing) error {
	home, err := s.stacks.Locate(ctx, wakeFor(f.ID))
	if err != nil && slices.ContainsFunc(s.linesAt(f.ID, time.Unix(f.DueUnix, 0)), isCommand) { // which needs no server
		home, err = s.stacks.Locate(ctx, stack.Ask{ID: f.ID})
	}
	if err == nil {
		_, err = peer.Call[struct{}](ctx, s.stacks.Peers, home.Node, fireCall, f)
	}
	return err
}

// persist tries, in this replica's turn, until it succeeds or the stack's state says that there is no need. The home has no delay.
func (s *Scheduler) persist(ctx context.Context, id app.ID, due time.Time, delay time.Duration, needless func(ledger.State) bool, try func(context.Context) error) {
	if state, _ := s.stacks.Peek(id); state.Owner == s.stacks.Peers.Self() {
		delay = 0
	}
	var failure error
	for began := time.Now(); wait.For(ctx, delay); delay = min(max(retryPause, time.Since(began)/30), longestPause) {
		state, err := s.stacks.Peek(id)
		if errors.Is(err, stack.ErrUnknown) || needless(state.State) {
			return
		}
		if failure = try(ctx); failure == nil {
			return
		}
	}
	if s.node.Err() == nil {
		s.logger.Warn("schedule was not fired from here", "stack", id, "due", due, "error", failure)
	}
}

func wakeFor(id app.ID) stack.Ask { return stack.Ask{ID: id, Wake: app.Web, Cause: "schedule"} }
