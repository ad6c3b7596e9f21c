package line_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

// overloaded offers an app so many times its rate for a minute, and then half its rate.
// It returns the share of that rate that the app kept, and its slowest answer from two seconds after the overload.
func (m model) overloaded(seed uint64, perSecond, times float64) (kept float64, slowest time.Duration) {
	for _, o := range m.run(seed, phase{time.Minute, times * perSecond}, phase{6 * time.Second, perSecond / 2}) {
		if o.err == nil && o.at+o.took < time.Minute {
			kept += 1 / (60 * perSecond)
		} else if o.at > 62*time.Second {
			slowest = max(slowest, o.took)
		}
	}
	return kept, slowest
}

func TestALimitStillStarvesAnUnevenApp(t *testing.T) {
	app := model{workers: 2, work: random(20 * ms), patience: 10 * time.Second}
	kept, _ := app.overloaded(0, 100, 2)
	require.Greater(t, kept, 0.8, "with no slow route")

	app.bypass = 2 * time.Second
	kept, _ = app.overloaded(0, 100, 2)
	t.Logf("it kept %.2f of its rate", kept)
	known.Bug(t, "limit-starves-uneven-app", func(t known.T) { assert.Greater(t, kept, 0.8) })
}

func TestASlowAppIsStillSwamped(t *testing.T) {
	app := model{workers: 50, work: fixed(500 * ms), patience: 10 * time.Second}
	kept, _ := app.overloaded(0, 100, 2)
	require.Greater(t, kept, 0.8, "at twice its rate")

	kept, _ = app.overloaded(0, 100, 10)
	require.Greater(t, kept, 0.8, "if the queue shows with the fourth wave of answers")

	kept, _ = app.overloaded(1, 100, 10)
	t.Logf("it kept %.2f of its rate", kept)
	known.Bug(t, "slow-app-is-swamped", func(t known.T) { assert.Greater(t, kept, 0.8) })
}

// One seed of the first 1,200 shows it, so after a change to the limit, try them all before closing the entry.
func TestALimitStillWandersBesideASlowRoute(t *testing.T) {
	const seed, normal = 282, 400 * ms
	app := model{workers: 2, work: random(20 * ms), patience: 10 * time.Second}
	_, slowest := app.overloaded(seed, 100, 2)
	require.Less(t, slowest, normal, "with no slow route")

	app.bypass = 300 * ms
	_, slowest = app.overloaded(154, 100, 2)
	require.Less(t, slowest, normal)
	_, slowest = app.overloaded(seed, 100, 2)
	known.Bug(t, "limit-wanders-beside-slow-route", func(t known.T) { assert.Less(t, slowest, normal) })
}
