package line_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/line"
)

const ms = time.Millisecond

// model is an app that works on so many requests at once, and the clients that it has.
type model struct {
	workers  int
	work     func(r *rand.Rand, at time.Duration) time.Duration
	patience time.Duration
	bypass   time.Duration // if set, as many requests again take that long, and no worker
}

type phase struct {
	lasts     time.Duration
	perSecond float64
}

type outcome struct {
	at, took time.Duration
	err      error
}

func fixed(d time.Duration) func(*rand.Rand, time.Duration) time.Duration {
	return func(*rand.Rand, time.Duration) time.Duration { return d }
}

func random(mean time.Duration) func(*rand.Rand, time.Duration) time.Duration {
	return func(r *rand.Rand, _ time.Duration) time.Duration {
		return time.Duration(r.ExpFloat64() * float64(mean))
	}
}

// run sends requests at random times, whatever becomes of them. The app finishes those that are abandoned.
func (m model) run(t *testing.T, seed uint64, phases ...phase) (outcomes []*outcome) {
	synctest.Test(t, func(*testing.T) {
		dice, began, workers := rand.New(rand.NewPCG(seed, 0)), time.Now(), make(chan struct{}, m.workers)
		l := new(line.Line)
		var open sync.WaitGroup
		var end time.Duration
		for _, p := range phases {
			for end += p.lasts; time.Since(began) < end; time.Sleep(time.Duration(dice.ExpFloat64() / p.perSecond * 1e9)) {
				o := &outcome{at: time.Since(began)}
				work := m.work(dice, o.at)
				if delay := time.Duration(dice.Int64N(int64(time.Second))); m.bypass > 0 {
					open.Go(func() { time.Sleep(delay); _ = m.send(l, &open, func() { time.Sleep(m.bypass) }) })
				}
				outcomes = append(outcomes, o)
				open.Go(func() {
					o.err = m.send(l, &open, func() { workers <- struct{}{}; time.Sleep(work); <-workers })
					o.took = time.Since(began) - o.at
				})
			}
		}
		open.Wait()
	})
	return outcomes
}

func (m model) send(l *line.Line, open *sync.WaitGroup, serve func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), m.patience)
	defer cancel()
	hold, cancelHold := context.WithTimeout(ctx, 4500*ms)
	defer cancelHold()
	ticket, err := l.Join()
	if ticket.IsHeld() {
		err = ticket.Wait(hold)
	}
	if err != nil {
		return err
	}
	answer := make(chan struct{})
	open.Go(func() { serve(); close(answer) })
	select {
	case <-answer:
		ticket.Answered()
		return nil
	case <-ctx.Done():
		ticket.Abandoned()
		return ctx.Err()
	}
}

func TestAnOverloadedAppKeepsItsRateAndIsSoonNormal(t *testing.T) {
	for name, c := range map[string]struct {
		model
		perSecond float64
		normal    time.Duration
	}{
		"one thread":          {model{1, fixed(10 * ms), 10 * time.Second, 0}, 100, 150 * ms},
		"uneven work":         {model{8, random(40 * ms), 10 * time.Second, 0}, 200, 600 * ms},
		"impatient clients":   {model{1, fixed(10 * ms), time.Second, 0}, 100, 150 * ms},
		"many slow workers":   {model{50, fixed(500 * ms), 10 * time.Second, 0}, 100, 800 * ms},
		"beside quick routes": {model{2, random(20 * ms), 10 * time.Second, 2 * ms}, 100, 400 * ms},
		"beside slow routes":  {model{2, random(20 * ms), 10 * time.Second, 300 * ms}, 100, 400 * ms},
		"a few slow workers":  {model{4, fixed(200 * ms), 10 * time.Second, 0}, 20, 800 * ms},
	} {
		for _, times := range []float64{2, 10} {
			t.Run(fmt.Sprint(name, " at ", times), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					var served float64
					var slowest time.Duration
					for _, o := range c.run(t, seed, phase{time.Minute, times * c.perSecond}, phase{6 * time.Second, c.perSecond / 2}) {
						if o.err == nil && o.at+o.took < time.Minute {
							served++
						} else if o.at > 62*time.Second && o.err != nil {
							slowest = time.Hour
						} else if o.at > 62*time.Second {
							slowest = max(slowest, o.took)
						}
					}
					t.Logf("seed %d: %.2f of its rate, and then %v at worst", seed, served/60/c.perSecond, slowest)
					// That app is sent half a minute's work before its answers can show a queue.
					if name != "many slow workers" || times < 10 {
						assert.Greater(t, served/60/c.perSecond, 0.8)
					}
					assert.Less(t, slowest, c.normal)
				}
			})
		}
	}
}

func TestALimitDoesNotStarveAnApp(t *testing.T) {
	slower := func(_ *rand.Rand, at time.Duration) time.Duration { return 100*ms + min(at/5, 10*time.Second) }
	for name, c := range map[string]struct {
		model
		offered, least float64 // a second
	}{
		"a little too many":               {model{1, fixed(10 * ms), 10 * time.Second, 0}, 120, 80},
		"with impatient clients":          {model{1, fixed(10 * ms), time.Second, 0}, 120, 80},
		"slow and uneven work":            {model{20, random(400 * ms), 10 * time.Second, 0}, 100, 40},
		"an upstream that gets very slow": {model{1 << 20, slower, time.Hour, 0}, 30, 24},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const lasts = 2 * time.Minute
			for seed := range uint64(5) {
				var served float64
				for _, o := range c.run(t, seed, phase{lasts, c.offered}) {
					if o.err == nil {
						served++
					}
				}
				assert.Greater(t, served/lasts.Seconds(), c.least, "seed %d", seed)
			}
		})
	}
}

func TestLongPollsAfterABurstAreNotRefused(t *testing.T) {
	for _, pause := range []time.Duration{0, 3 * time.Second, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var l line.Line
			var open sync.WaitGroup
			defer open.Wait()
			worker := make(chan struct{}, 1)
			send := func(count int, gap time.Duration, serve func()) {
				for range count {
					open.Go(func() { assert.NoError(t, model{patience: time.Hour}.send(&l, &open, serve), "after %v", pause) })
					time.Sleep(gap)
				}
			}
			send(300, 7*ms, func() { worker <- struct{}{}; time.Sleep(20 * ms); <-worker })
			time.Sleep(pause)
			for range 300 {
				send(1, 33*ms, func() { time.Sleep(10 * time.Second) })
				send(1, 33*ms, func() { time.Sleep(5 * ms) })
			}
		})
	}
}

// The queue stands before the line has seen one answer, so that only the clients who leave can show it.
func TestAQueueWhoseOnsetWasMissedIsFoundWhenItsClientsLeave(t *testing.T) {
	for _, end := range []func(*line.Ticket){(*line.Ticket).Abandoned, (*line.Ticket).ShutOut} {
		synctest.Test(t, func(t *testing.T) {
			var l line.Line
			var clients sync.WaitGroup
			defer clients.Wait()
			for i := range 1500 {
				ticket, err := l.Join()
				require.NoError(t, err)
				if ticket.IsHeld() {
					ticket.Leave()
					return
				}
				clients.Go(func() {
					if time.Sleep(5 * time.Second); i < 300 {
						ticket.Answered()
					} else {
						end(ticket)
					}
				})
				time.Sleep(10 * ms)
			}
			require.Fail(t, "no request was held")
		})
	}
}

func TestRequestsThatAreNoOverloadAreNeverRefused(t *testing.T) {
	const unlimited = 1 << 20
	steady := []phase{{30 * time.Second, 100}}
	for name, c := range map[string]struct {
		workers int
		work    func(*rand.Rand, time.Duration) time.Duration
		load    []phase
	}{
		"slow but concurrent":   {unlimited, fixed(3 * time.Second), steady},
		"polls that end singly": {unlimited, random(10 * time.Second), steady},
		"a growing crowd":       {unlimited, random(2 * time.Second), []phase{{5 * time.Second, 10}, {5 * time.Second, 50}, {5 * time.Second, 400}}},
		"polls that end together": {unlimited, func(_ *rand.Rand, at time.Duration) time.Duration {
			return 7*time.Second - at%(7*time.Second)
		}, steady},
		"polls among quick ones": {unlimited, func(r *rand.Rand, _ time.Duration) time.Duration {
			return 5*ms + time.Duration(r.IntN(2))*20*time.Second
		}, steady},
		"an upstream that turns slow": {unlimited, func(_ *rand.Rand, at time.Duration) time.Duration {
			return 50*ms + at/(15*time.Second)*4*time.Second
		}, steady},
		"an upstream that gets ever slower": {unlimited, func(_ *rand.Rand, at time.Duration) time.Duration {
			return 100*ms + min(at/5, 4*time.Second)
		}, steady},
		"an upstream that swings": {unlimited, func(_ *rand.Rand, at time.Duration) time.Duration {
			return 1100*ms - time.Duration(math.Cos(at.Seconds()/3)*float64(time.Second))
		}, steady},
		"a little too many for a while": {1, fixed(10 * ms), []phase{{5 * time.Second, 130}, {10 * time.Second, 20}}},
		"a burst on a busy day":         {1, fixed(10 * ms), []phase{{2 * time.Second, 300}, {30 * time.Second, 90}}},
		"nearly full and slow":          {1, fixed(100 * ms), []phase{{200 * time.Second, 9}}},
		"nearly full":                   {1, random(9 * ms), steady},
		"a burst at once":               {1, fixed(10 * ms), []phase{{10 * ms, 100000}, {15 * time.Second, 20}}},
		"a burst of seconds":            {1, fixed(10 * ms), []phase{{2 * time.Second, 600}, {15 * time.Second, 20}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20) {
				for _, o := range (model{c.workers, c.work, time.Hour, 0}).run(t, seed, c.load...) {
					require.NoError(t, o.err, "seed %d, at %v", seed, o.at)
				}
			}
		})
	}
}
