package line_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/front/line"
	"tidewell/internal/known"
)

// inWaves returns how many of the requests of its second minute an app answers, if a wave and a lull take turns.
func (m model) inWaves(seed uint64, wave phase, lull time.Duration) (served int) {
	var load []phase
	for at := time.Duration(0); at < 2*time.Minute; at += wave.lasts + lull {
		load = append(load, wave, phase{lull, 10})
	}
	for _, o := range m.run(seed, load...) {
		if o.err == nil && o.at > time.Minute && o.at < 2*time.Minute {
			served++
		}
	}
	return served
}

func TestAnAppThatIsOverloadedInWavesGoesOnAnswering(t *testing.T) {
	for name, c := range map[string]struct {
		wave           phase
		lull, patience time.Duration
	}{
		"each looks like a burst":      {phase{2 * time.Second, 150}, 2 * time.Second, 3 * time.Second},
		"each lull looks like the end": {phase{4 * time.Second, 150}, 4 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "waves-lose-the-limit", func(t known.T) {
				for seed := range uint64(2) {
					assert.Greater(t, model{1, fixed(20 * ms), c.patience, 0}.inWaves(seed, c.wave, c.lull), 1000, "seed %d", seed)
				}
			})
		})
	}
}

func TestShortSteepWavesStillSwampAnApp(t *testing.T) {
	served := model{1, fixed(20 * ms), 3 * time.Second, 0}.inWaves(0, phase{2 * time.Second, 300}, 5*time.Second)
	known.Bug(t, "waves-lose-the-limit", func(t known.T) { assert.Greater(t, served, 1000) })
}

func TestLongPollsWhoseClientsLeaveDoNotTurnABurstIntoAnOverload(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, 1, 3*time.Second)
		done := func(err error) { assert.NotErrorIs(t, err, line.ErrOverloaded, "seed %d", seed) }
		for i := range time.Duration(300) {
			w.After(i*7*ms, func() { w.send(w.queued(20*ms), done) })
			w.After(i*50*ms, func() { w.send(w.concurrent(time.Minute), done) })
		}
		w.finish()
	}
}

func TestABurstThatItsClientsLeftIsNotHeldAgainstAnotherRoute(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, 1, 3*time.Second)
		for i := range time.Duration(300) {
			w.After(i*7*ms, func() { w.sendTo(line.Route{Path: "/work"}, w.queued(20*ms), func(error) {}) })
		}
		for i := range time.Duration(3000) {
			w.After(4*time.Second+i*10*ms, func() {
				w.sendTo(line.Route{Path: "/poll"}, w.concurrent(time.Minute), func(err error) { assert.NotErrorIs(t, err, line.ErrOverloaded, "seed %d", seed) })
			})
		}
		w.finish()
	}
}
