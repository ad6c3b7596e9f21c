package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
)

const (
	settleTimeout = 2 * time.Minute // a first standby copy of a large image is paced
	settlePoll    = 100 * time.Millisecond
	statusPoll    = 3 * settlePoll
	// A stack that has just booted idles this many times longer. About 50 s after its heap
	// stops growing V8 compacts all of it, which a real idle timeout would leave time for.
	firstIdleTimes = 5
)

// keptBoot stands for the unknown boot of a stack from an earlier run.
const keptBoot = "kept"

// stack is one deployed app, with its database and cache.
type stack struct {
	spec
	name, host  string
	id          app.ID
	replicas    []string
	data        reference.Data
	dice        dice               // draw its requests
	real        *realapp.App       // nil for a reference stack
	varied      bool               // its routes have footprints of their own
	awakeMS     map[string]float64 // by kindOf
	hold        io.Closer          // keeps it awake until its first idle is nearly over
	restsLong   bool               // after its next or last wake
	broughtBack bool               // to its home since the last storm, which left it asleep
	notCold     string             // why its next wake is a miss, in a storm that does not wait

	mu       sync.Mutex // guards all below
	boot     string     // of the app that answered last
	bootMS   float64
	unsure   bool // its cache may be empty: it has cold-started, or comes from an earlier run
	renewed  bool // since its last answer
	lastUsed time.Time
	seeded   time.Time
	acked    []int64 // nonces that no audit has seen yet
}

func newStack(name string, want spec, seed string) *stack {
	kind, _ := reference.ParseKind(want.runtime) // a real app has none
	return &stack{spec: want, name: name, dice: newDice(rand.Uint64()), data: reference.Data{Size: want.size, Kind: kind, Seed: seed}, real: realapp.New(want.runtime, seed)}
}

func (s *stack) noteUse() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastUsed = time.Now()
}

func (s *stack) unusedFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.lastUsed)
}

func (s *stack) tags() []string {
	if s.real != nil {
		return []string{s.runtime}
	}
	return []string{s.runtime, fmt.Sprintf("heap %4d MB", s.size.HeapMB)}
}

// idleUntil returns when s has idled for long enough.
func (s *stack) idleUntil(idle time.Duration) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if grown := s.seeded.Add(firstIdleTimes * idle); grown.After(s.lastUsed.Add(idle)) {
		return grown
	}
	return s.lastUsed.Add(idle)
}

// seed fills the database and cache, starting the stack if need be, and uses the first route.
func (r *run) seed(ctx context.Context, s *stack) error {
	boot, err := r.fill(ctx, s)
	if err != nil {
		return err
	}
	s.mu.Lock()
	if s.boot != keptBoot && s.boot != boot {
		s.seeded = time.Now()
	}
	s.boot, s.unsure = boot, false
	s.mu.Unlock()
	var sample report.Sample
	_ = insist(ctx, func() error { // only a refusal is repeated
		if sample = r.visit(ctx, s, usualVisit(s), request{due: time.Now()}); sample.Miss == report.Refused {
			return errors.New(sample.Detail)
		}
		return nil
	})
	if sample.Miss != "" {
		return fmt.Errorf("first request to %s: %s: %s", s.name, sample.Miss, sample.Detail)
	}
	return nil
}

// refill seeds a stack again if it may have lost its cache.
func (r *run) refill(ctx context.Context, s *stack) error {
	s.mu.Lock()
	unsure := s.unsure
	s.mu.Unlock()
	if unsure {
		return r.seed(ctx, s)
	}
	return nil
}

// idle returns once s has its cache, and has had no request for the given time.
func (r *run) idle(ctx context.Context, s *stack, idle time.Duration) error {
	if err := r.refill(ctx, s); err != nil {
		return err
	}
	if s.hold != nil {
		_ = sleepUntil(ctx, s.idleUntil(idle).Add(-s.timer)) // the next one reports an error
		s.letGo()
	}
	return sleepUntil(ctx, s.idleUntil(idle))
}

func (r *run) seal(ctx context.Context, s *stack) error {
	if s.timer > 0 {
		return r.awaitOwnSleep(ctx, s, statusPoll)
	}
	if err := insist(ctx, func() error { return r.api.Sleep(ctx, s.name) }); err != nil {
		return fmt.Errorf("put %s to sleep: %w", s.name, err)
	}
	return nil
}

// settle returns once a sealed stack has rested and is nothing but files on disk.
func (r *run) settle(ctx context.Context, s *stack) error {
	if err := sleepUntil(ctx, time.Now().Add(r.Rest)); err != nil {
		return err
	}
	return r.evict(ctx, s)
}

var errNotCold = errors.New("not cold")

// evict waits until s has no process, open file or cached page on this machine.
func (r *run) evict(ctx context.Context, s *stack) error {
	for gap, began := settlePoll, time.Now(); len(r.local) > 0; gap = min(gap*3/2, time.Second) {
		left := r.watcher.Observe(r.pids).Of(s.id)
		if left == "" {
			pages, err := machine.Evict(r.local.Paths(s.id))
			if err != nil || pages == 0 {
				return err
			}
			left = fmt.Sprint(pages, " pages in the page cache")
		}
		if time.Since(began) > settleTimeout || sleepUntil(ctx, time.Now().Add(gap)) != nil {
			return errors.Join(fmt.Errorf("%s is sealed, but %w after %v: %s", s.name, errNotCold, time.Since(began).Round(time.Second), left), ctx.Err())
		}
	}
	return nil
}

// putToSleep takes s all the way from its last request to a cold sleep.
func (r *run) putToSleep(ctx context.Context, s *stack, idle time.Duration) error {
	if err := r.idle(ctx, s, idle); err != nil {
		return err
	}
	if err := r.seal(ctx, s); err != nil {
		return err
	}
	return r.settle(ctx, s)
}

// ErrBadRows says that an acknowledged write is lost or doubled.
var ErrBadRows = errors.New("audit failed")

// audit checks that every commit that was acknowledged is still there.
func (r *run) audit(ctx context.Context, stacks []*stack) error {
	return each(ctx, stacks, setupParallel, func(ctx context.Context, s *stack) error {
		if len(s.acked) == 0 {
			return nil
		}
		nonces, err := r.committed(ctx, s)
		if err != nil {
			return err
		}
		slices.Sort(nonces)
		for _, nonce := range s.acked {
			at, found := slices.BinarySearch(nonces, nonce)
			if !found {
				return fmt.Errorf("%w: %s lost the acknowledged row %d", ErrBadRows, s.name, nonce)
			} else if at+1 < len(nonces) && nonces[at+1] == nonce {
				return fmt.Errorf("%w: %s got the request %d twice", ErrBadRows, s.name, nonce)
			}
		}
		s.acked = nil
		return nil
	})
}

// cost returns what the local nodes and the given stacks' processes have used.
func (r *run) cost(stacks ...*stack) machine.Usage {
	pids := slices.Clone(r.pids)
	if len(stacks) > 0 {
		processes := machine.Processes()
		for _, s := range stacks {
			pids = append(pids, processes[s.id.UID()]...)
		}
	}
	return machine.Measure(pids...)
}

// seesCosts reports whether this machine has every node, or as large a share of them as of the wakes.
func (r *run) seesCosts() bool { return len(r.local) == len(r.nodes) || len(r.Machines) > 0 }

// recordCost notes the cost of each of some wakes, if that can be seen from here.
func (r *run) recordCost(series string, used machine.Usage, wakes int) {
	if series != "" && r.seesCosts() {
		r.report.AddFigure(series+report.CPU, "ms", milliseconds(used.CPU)/float64(wakes))
		r.report.AddFigure(series+report.Read, "MB", megabytes(used.ReadBytes)/float64(wakes))
	}
}
