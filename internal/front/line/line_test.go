package line_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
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
func (m model) run(seed uint64, phases ...phase) (outcomes []*outcome) {
	w, dice, end := newWorld(seed, m.workers, m.patience), rand.New(rand.NewPCG(seed, 0)), phases[0].lasts
	var arrive func()
	arrive = func() {
		for ; w.elapsed >= end; end += phases[0].lasts {
			if phases = phases[1:]; len(phases) == 0 {
				return
			}
		}
		o := &outcome{at: w.elapsed}
		work := m.work(dice, o.at)
		if delay := time.Duration(dice.Int64N(int64(time.Second))); m.bypass > 0 {
			w.After(delay, func() { w.send(w.concurrent(m.bypass), func(error) {}) })
		}
		outcomes = append(outcomes, o)
		w.send(w.queued(work), func(err error) { o.took, o.err = w.elapsed-o.at, err })
		w.After(time.Duration(dice.ExpFloat64()/phases[0].perSecond*1e9), arrive)
	}
	arrive()
	w.finish()
	return outcomes
}

func TestASeedReplaysExactly(t *testing.T) {
	m, load := model{2, fixed(20 * ms), 3 * time.Second, 300 * ms}, phase{10 * time.Second, 300}
	first, second := m.run(0, load), m.run(0, load)
	require.True(t, slices.ContainsFunc(first, func(o *outcome) bool { return errors.Is(o.err, line.ErrOverloaded) }))
	require.True(t, slices.EqualFunc(first, second, func(a, b *outcome) bool { return *a == *b }))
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
					for _, o := range c.run(seed, phase{time.Minute, times * c.perSecond}, phase{6 * time.Second, c.perSecond / 2}) {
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
				for _, o := range c.run(seed, phase{lasts, c.offered}) {
					if o.err == nil {
						served++
					}
				}
				assert.Greater(t, served/lasts.Seconds(), c.least, "seed %d", seed)
			}
		})
	}
}

func TestALimitSoonSuitsSlowAnswers(t *testing.T) {
	const seeds = 10
	for name, c := range map[string]struct {
		model
		times, least float64
	}{
		"workers that answer in waves": {model{50, fixed(500 * ms), 10 * time.Second, 0}, 5, 0.9},
		"beside a route of seconds":    {model{2, random(20 * ms), 10 * time.Second, 2 * time.Second}, 2, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mean float64
			for seed := range uint64(seeds) {
				kept, _ := c.overloaded(seed, 100, c.times)
				mean += kept / seeds
			}
			assert.Greater(t, mean, c.least)
		})
	}
}

func TestLongPollsAfterABurstAreNotRefused(t *testing.T) {
	for _, pause := range []time.Duration{0, 3 * time.Second, 8 * time.Second} {
		for seed := range uint64(5) {
			w := newWorld(seed, 1, time.Hour)
			var at time.Duration
			send := func(count int, gap time.Duration, serve route) {
				for range count {
					w.After(at, func() { w.send(serve, func(err error) { assert.NoError(t, err, "seed %d, after %v", seed, pause) }) })
					at += gap
				}
			}
			send(300, 7*ms, w.queued(20*ms))
			at += pause
			for range 300 {
				send(1, 33*ms, w.concurrent(10*time.Second))
				send(1, 33*ms, w.concurrent(5*ms))
			}
			w.finish()
		}
	}
}

// The queue stands before the line has seen one answer, so that only the clients who leave can show it.
func TestAQueueWhoseOnsetWasMissedIsFoundWhenItsClientsLeave(t *testing.T) {
	for _, end := range []func(*line.Ticket){(*line.Ticket).Abandoned, (*line.Ticket).ShutOut} {
		for seed := range uint64(5) {
			w, wasHeld := newWorld(seed, 0, 0), false
			for i := range 1500 {
				w.After(time.Duration(i)*10*ms, func() {
					if wasHeld {
						return
					}
					ticket, err := w.line.Join(line.Route{})
					require.NoError(t, err)
					switch wasHeld = ticket.IsHeld(); {
					case wasHeld:
						ticket.Leave()
					case i < 300:
						w.After(5*time.Second, ticket.Answered)
					default:
						w.After(5*time.Second, func() { end(ticket) })
					}
				})
			}
			w.finish()
			require.True(t, wasHeld, "seed %d: no request was held", seed)
		}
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
				for _, o := range (model{c.workers, c.work, time.Hour, 0}).run(seed, c.load...) {
					require.NoError(t, o.err, "seed %d, at %v", seed, o.at)
				}
			}
		})
	}
}
