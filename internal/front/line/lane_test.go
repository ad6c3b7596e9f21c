package line_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/front/line"
	"tidewell/internal/known"
)

// beside overloads one route threefold for a minute, and asks others in its second half.
// It returns the share of its rate that the app kept, and that of the others which failed.
func beside(seed uint64, work time.Duration, other func(w *world, i int) (path string, serve route)) (kept, failed float64) {
	const others = 3000
	w := newWorld(seed, 1, 10*time.Second)
	for at := time.Duration(0); at < time.Minute; at += work / 3 {
		w.After(at, func() {
			w.sendTo(line.Route{Path: "/write"}, w.queued(work), func(err error) {
				if err == nil && w.elapsed < time.Minute {
					kept += work.Minutes()
				}
			})
		})
	}
	for i := range others {
		w.After(30*time.Second+time.Duration(i)*10*ms, func() {
			path, serve := other(w, i)
			w.sendTo(line.Route{Path: path}, serve, func(err error) {
				if err != nil {
					failed += 1.0 / others
				}
			})
		})
	}
	w.finish()
	return kept, failed
}

func TestRoutesThatPassTheQueueByAreNotRefused(t *testing.T) {
	for seed := range uint64(5) {
		for _, work := range []time.Duration{20 * ms, 500 * ms} {
			kept, failed := beside(seed, work, func(w *world, i int) (string, route) { return fmt.Sprint("/", i%5), w.concurrent(5 * ms) })
			t.Logf("%v: kept %.2f", work, kept)
			assert.Zero(t, failed, work)
			assert.Greater(t, kept, 0.75, work)
		}
	}
}

func TestNoFloodGetsPastTheLimitByItsRoutes(t *testing.T) {
	for name, routes := range map[string]int{"one that turns slow": 1, "a few": 5, "ever new ones": 1 << 20} {
		longest := 0
		beside(0, 20*ms, func(w *world, i int) (string, route) {
			if longest = max(longest, len(w.backlog)); i < 1000 {
				return fmt.Sprint("/", i%routes), w.concurrent(5 * ms)
			}
			return fmt.Sprint("/", i%routes), w.queued(20 * ms)
		})
		t.Logf("%s: a queue of %d", name, longest)
		assert.Less(t, longest, 25, name)
	}
}

// So it is while each write waits for a disk that stalls.
func TestSlowerRoutesPassAQueueThatIsFarSlowerStill(t *testing.T) {
	for seed := range uint64(5) {
		kept, failed := beside(seed, 500*ms, func(w *world, i int) (string, route) {
			if i%2 == 0 {
				return "/quick", w.concurrent(5 * ms)
			}
			return "/page", w.concurrent(100 * ms)
		})
		assert.Less(t, failed, 0.01, "only while the route's first request is tried")
		assert.Greater(t, kept, 0.75)
	}
}

func TestRoutesThatAreHalfAsSlowAsTheQueueAreStillRefused(t *testing.T) {
	_, failed := beside(0, 500*ms, func(w *world, i int) (string, route) {
		if i%20 > 0 {
			return "/quick", w.concurrent(5 * ms)
		}
		return "/page", w.concurrent(time.Second)
	})
	known.Bug(t, "stalled-disk-looks-like-overload", func(t known.T) { assert.Less(t, failed, 0.01) })
}
