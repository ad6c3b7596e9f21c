package stack

import (
	"context"
	"errors"
	"math/bits"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

const (
	diskDelayCall = "stack.disk-delay"
	compareEvery  = 100 * time.Millisecond
	// lossesInARow outlast a good disk's probe, which ends the memory of one hitch.
	lossesInARow = 4
	// Samples of a serving stack are counted, not timed, so that a node which was only paused gives nothing up.
	sampleGap, lagPoll = 250 * time.Millisecond, 5 * time.Millisecond
)

var errOutpaced = errors.New("this node's disk is far slower than those of the other replicas")

// onceClaimOutpaced calls giveWay as soon as a claim that began then should be left to the standby.
func (m *Manager) onceClaimOutpaced(ctx context.Context, began time.Time, standby peer.ID, giveWay func()) (stop func()) {
	return watchFrom(ctx, began.Add(home.Claiming.Patience()), func(ctx context.Context) {
		for ok := true; ok; ok = wait.For(ctx, compareEvery) {
			now := home.Signs{Stake: home.Claiming, Delay: m.Pace.DiskDelay(), Waited: time.Since(began)}
			if m.anyBeats(ctx, []peer.ID{standby}, diskQuestion{}, now.ToBeat()) {
				giveWay()
				return
			}
		}
	})
}

// onceSleepHangs calls giveWay once a request that has waited since asked, for the end of an idle sleep, should go elsewhere.
// That loses the images, so every disk is tried anew, and the processors must be ruled out. A planned step is waited for.
func (s *session) onceSleepHangs(ctx context.Context, asked time.Time, giveWay func()) (stop func()) {
	m, id := s.manager, s.ID
	return watchFrom(ctx, asked.Add(home.Sealing.Patience()/2), func(ctx context.Context) {
		now := home.Signs{Stake: home.Sealing}
		for losses := 0; losses < lossesInARow; {
			if now.Starved = max(now.Starved, oversleep(ctx, compareEvery)); ctx.Err() != nil || s.view().Forced {
				return
			}
			now.Pressure, now.Delay, now.Waited = max(now.Pressure, m.Pace.Shortage()), m.Pace.DiskDelay(), time.Since(asked)
			if now.SlowerThan() > 0 {
				go func() { _, _ = m.Pace.ProbedDiskDelay(ctx) }() // it may hang, and counts meanwhile
			}
			if losses++; !m.anyBeats(ctx, m.otherReplicas(id), diskQuestion{Probe: true}, now.ToBeat()) {
				losses = 0
			}
		}
		m.Logger.Warn("a request stopped waiting for the images", "stack", id, "error", errOutpaced, "delay", now.Delay, "starved", now.Starved, "pressure", now.Pressure)
		giveWay()
	})
}

// watchFrom runs watch from that time on, and costs no goroutine until then.
func watchFrom(ctx context.Context, from time.Time, watch func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(time.Until(from), func() { watch(ctx) })
	return func() { timer.Stop(); cancel() }
}

// oversleep waits for d, and returns how much longer that took.
func oversleep(ctx context.Context, d time.Duration) time.Duration {
	due := time.Now().Add(d)
	wait.For(ctx, d)
	return time.Since(due)
}

// diskQuestion asks for a node's disk delay.
type diskQuestion struct {
	Probe bool `cbor:"1,keyasint,omitempty"`
	// Onward, if set, is the node that the receiver is to ask in turn.
	Onward peer.ID `cbor:"2,keyasint,omitempty"`
}

// anyBeats reports whether the disk of one of the nodes has less than that delay.
func (m *Manager) anyBeats(ctx context.Context, nodes []peer.ID, q diskQuestion, limit time.Duration) bool {
	return limit > 0 && peer.FirstToAgree(ctx, nodes, home.PatienceAsleep, func(ctx context.Context, node peer.ID) bool {
		delay, err := peer.Call[time.Duration](ctx, m.Peers, node, diskDelayCall, q)
		return err == nil && delay < limit
	}) != 0
}

func (m *Manager) serveDiskDelay(ctx context.Context, _ peer.ID, q diskQuestion) (time.Duration, error) {
	if q.Onward != 0 && q.Onward != m.self {
		return peer.Call[time.Duration](ctx, m.Peers, q.Onward, diskDelayCall, diskQuestion{Probe: q.Probe})
	} else if q.Probe {
		return m.Pace.ProbedDiskDelay(ctx)
	}
	return m.Pace.DiskDelay(), nil
}

// diskWatch is what watchDisk keeps between its runs.
type diskWatch struct {
	history progress
	probes  prober
	rivals  rivals
	still   standstill
	bulk    bool        // the log has been behind by a whole batch since it was last level
	served  atomic.Bool // a pass is done since the last sample
}

// watchDisk gives a serving stack up once it is outpaced. Only waits during which the others go on
// committing count: storage that has stopped under all replicas at once leaves it nowhere to go.
// It returns once nothing has been slow for a while.
func (s *session) watchDisk() {
	m, id, log, history := s.manager, string(s.ID), s.Log(), &s.disk.history
	defer s.disk.still.hold(false)
	for waited, paged := time.Duration(0), s.faultTime(); history.sample(s.Context(), log.Progress); {
		demand, pagedBefore := m.Pace.Demand(id), paged
		now := home.Signs{
			Stake: home.Serving, Lag: history.lag, Turns: history.turns, Starved: history.starved, Stalled: max(demand.Stalled, s.Tenure().Machine().LongestRead(), s.blockedFor()),
			Waiting: demand.Waiting, Refused: demand.Refused, OwnWork: m.Pace.IsBusyWithBulk(),
		}
		s.disk.bulk = history.lag > 0 && (s.disk.bulk || log.Backlog() >= volume.SmallBatchBytes)
		if now.Bulk = s.disk.bulk; history.stepAge > 0 {
			now.Still = m.Pace.DiskStillFor()
		}
		if now.IsDead() && history.othersHaveCommitted() {
			s.leaveDisk(now)
		}
		if paged = s.faultTime(); paged-pagedBefore >= sampleGap/4 {
			now.Delay, now.Pressure = m.Pace.DiskDelay(), m.Pace.Shortage()
		}
		if s.disk.probes.due(s) || now.SlowerThan() > 0 {
			log.Probe()
		}
		best := now.SlowerThan()
		if best > 0 && (history.othersCommit() || now.Bulk) {
			if best = m.bestDelay(s.Context(), m.otherReplicas(s.ID), best); best < now.SlowerThan() {
				now.Rival = s.disk.rivals.worstWith(best)
			}
		}
		isLast := best < now.SlowerThan()
		s.disk.still.hold(isLast && history.othersCommit() && now.ShouldHold(history.stepAge) && !s.drafting.Load())
		if waited > 0 && history.othersCommit() && now.IsInDoubt() {
			continue
		} else if !history.othersCommit() || !isLast {
			if waited = max(waited-2*sampleGap, 0); waited == 0 {
				return
			}
			continue
		}
		waited = min(waited+now.Weigh(sampleGap), home.Serving.Patience())
		if now.Waited = waited; now.ToBeat() > 0 {
			s.leaveDisk(now)
		}
	}
}

func (s *session) leaveDisk(signs home.Signs) {
	if s.isWanted() && !s.drafting.Load() { // which slows this disk, and leaves it with the images
		s.manager.Logger.Info("stack leaves this disk", "stack", s.ID, "signs", signs)
		s.giveUp(errOutpaced)
	}
}

func (s *session) isWanted() bool {
	view := s.view()
	return view.Inside+view.Waiting > 0
}

func (s *session) faultTime() (sum time.Duration) {
	if instance := s.Running(); instance != nil {
		for _, part := range instance.Parts() {
			sum += part.FaultTime
		}
	}
	return sum
}

// progress follows a log, which all replicas write alike. It shows a write that hangs as well as a sync.
type progress struct {
	stored, committed uint64
	// lag is how long each step of this disk has held a commit up. It is 0 unless the disk was behind nearly all the time.
	lag          time.Duration
	stepAge      time.Duration // of the step that is under way
	turns        int           // the polls that each step outlasted
	stepTurns    int           // and the one that is under way
	commitsStill int           // samples since committed moved
	starved      time.Duration // how late this goroutine has lately been to wake
}

// sample takes sampleGap, and reports false if ctx has ended.
func (p *progress) sample(ctx context.Context, read func() (stored, committed uint64)) bool {
	end := time.Now().Add(sampleGap)
	var polls, level, steps int
	p.starved -= p.starved / 4
	for p.commitsStill++; level <= int(sampleGap/lagPoll)/5 && time.Now().Before(end); p.pause(ctx, lagPoll) {
		stored, committed := read()
		if polls++; stored >= committed {
			level++
		}
		if stored != p.stored {
			steps++
		}
		if committed != p.committed {
			p.commitsStill = 0
		}
		p.stored, p.committed = stored, committed
		if polls == level && p.lag == 0 || ctx.Err() != nil {
			break // a healthy log is read once
		}
	}
	switch {
	case 5*level > polls:
		p.lag, p.stepAge, p.turns, p.stepTurns = 0, 0, 0, 0
	case steps > 0: // by polls, which come as late as the steps do when the processors are short
		p.lag, p.stepAge = max(lagPoll*time.Duration(polls/steps), p.stepAge), 0
		p.turns, p.stepTurns = max(polls/steps, p.stepTurns), 0
	default:
		p.stepAge, p.stepTurns = p.stepAge+sampleGap, p.stepTurns+polls
		p.lag, p.turns = max(p.lag, p.stepAge), max(p.turns, p.stepTurns)
	}
	p.pause(ctx, max(time.Until(end), 0))
	return ctx.Err() == nil
}

func (p *progress) pause(ctx context.Context, d time.Duration) {
	p.starved = max(p.starved, oversleep(ctx, d))
}

func (p *progress) othersCommit() bool { return p.commitsStill <= 2 }

// othersHaveCommitted allows for disks that are busy.
func (p *progress) othersHaveCommitted() bool { return p.commitsStill <= int(3*time.Second/sampleGap) }

// prober picks the samples at which to give the disks something to compare. An app that is stuck
// on a file of the machine's writes nothing. Nor does one whose connections idle, so the gaps double.
type prober struct {
	entries    uint64
	sinceEntry uint64 // in samples
}

func (p *prober) due(s *session) bool {
	view := s.view()
	if view.Entries != p.entries {
		*p = prober{entries: view.Entries}
	}
	p.sinceEntry++
	return !s.disk.served.Swap(false) && view.Inside > 0 && p.sinceEntry > 1 && bits.OnesCount64(p.sinceEntry) == 1
}
