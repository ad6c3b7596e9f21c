package line

import "time"

// A demand is judged after demandTime, and no sooner than the app could give demandAnswers.
const demandTime, demandAnswers = 3 * time.Second, 32

// demand follows how many requests come to a limit.
type demand struct {
	began    time.Time
	arrivals int
	peak     float64 // a second
}

// hasFallen reports whether far fewer come than before, and than the app has answered. If a limit still holds those, they are of another kind than it was set for.
func (d *demand) hasFallen(now time.Time, bestRate float64) bool {
	lasted := now.Sub(d.began)
	if lasted < demandTime || lasted.Seconds()*bestRate < demandAnswers {
		return false
	}
	perSecond := float64(d.arrivals) / lasted.Seconds()
	*d = demand{began: now, peak: max(d.peak, perSecond)}
	return perSecond < 0.8*bestRate && perSecond < d.peak*2/3
}
