package line

import "time"

// clock stands in for the real time in a model, which orders all events itself.
type clock interface {
	Now() time.Time
	After(time.Duration, func())
}

func (l *Line) now() time.Time {
	if l.clock != nil {
		return l.clock.Now()
	}
	return time.Now()
}

func (l *Line) planReview() {
	if l.clock != nil {
		l.clock.After(reviewEvery, l.review)
		return
	}
	time.AfterFunc(reviewEvery, l.review)
}
