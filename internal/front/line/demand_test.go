package line_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/front/line"
	"tidewell/internal/known"
)

// lateFailures overloads an app of 50 answers a second for 10 s, beside polls and quick requests. It counts those that fail from 10 s later.
func lateFailures(seed uint64, poll time.Duration, pollsPerSecond float64) (failed int) {
	w := newWorld(seed, 1, 30*time.Second)
	offer := func(path string, perSecond float64, until time.Duration, serve route) {
		for at := time.Duration(0); at < until; at += time.Duration(w.ties.ExpFloat64() / perSecond * 1e9) {
			w.After(at, func() {
				w.sendTo(line.Route{Path: path}, serve, func(err error) {
					if err != nil && at > 20*time.Second {
						failed++
					}
				})
			})
		}
	}
	offer("/work", 150, 10*time.Second, w.queued(20*ms))
	offer("/poll", pollsPerSecond, 40*time.Second, w.concurrent(poll))
	offer("/", 20, 40*time.Second, w.concurrent(2*ms))
	w.finish()
	return failed
}

func TestLongPollsAreServedSoonAfterAnOverload(t *testing.T) {
	for _, poll := range []time.Duration{1500 * ms, 3 * time.Second, 5 * time.Second, 20 * time.Second} {
		for seed := range uint64(10) {
			assert.Zero(t, lateFailures(seed, poll, 20), "polls of %v, seed %d", poll, seed)
		}
	}
}

func TestALimitStillOutlastsItsOverloadBesideManyPolls(t *testing.T) {
	failed := lateFailures(0, 5*time.Second, 80)
	known.Bug(t, "limit-outlasts-overload", func(t known.T) { assert.Zero(t, failed) })
}
