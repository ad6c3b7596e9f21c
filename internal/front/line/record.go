package line

import "time"

const (
	periodTime = 2 * time.Second
	// lostInARow clients must leave, with no answer between, to show that answers have begun to come too late.
	lostInARow = 32
)

// record is what an app's answers have been like. The fastest are of those that were not quick.
type record struct {
	calm       time.Duration // the fastest ever
	this, last period
	lost       int
}

type period struct {
	began            time.Time
	answers          int
	fastest, slowest time.Duration
}

func (r *record) note(now time.Time, took time.Duration) {
	if now.Sub(r.this.began) > periodTime {
		r.this, r.last = period{began: now}, r.this
	}
	r.this.answers, r.this.slowest = r.this.answers+1, max(r.this.slowest, took)
	if took >= quickAnswers[0] {
		r.calm, r.this.fastest, r.lost = lower(r.calm, took), lower(r.this.fastest, took), 0
	}
}

// lower takes zero for none.
func lower(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

func (r *record) slowest() time.Duration { return max(r.this.slowest, r.last.slowest) }

// perSecond returns 0 unless the app has been answering lately.
func (r *record) perSecond(now time.Time) float64 {
	if r.last.answers == 0 || now.Sub(r.last.began) > 3*periodTime {
		return 0
	}
	return float64(r.this.answers+r.last.answers) / now.Sub(r.last.began).Seconds()
}

// abandoned returns the rate of answers once they have ceased because they came just too late: clients
// leave after little more than all the last ones took. Those of long polls leave at any age.
func (r *record) abandoned(now time.Time, after time.Duration) float64 {
	if took := lower(r.this.fastest, r.last.fastest); after < took || after > 2*took || took < tolerableWait/2 {
		r.lost = 0
	} else if r.lost++; r.lost >= lostInARow {
		return r.perSecond(now)
	}
	return 0
}
