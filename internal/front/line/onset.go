package line

import (
	"math"
	"time"
)

const (
	// A step ends once the requests inside have grown by a quarter and by stepRequests, with enough answers to judge it.
	stepRequests, stepAnswers, stepTime = 4, 4, 100 * time.Millisecond
	// risingSteps in a row must each be slower by riseFactor.
	risingSteps, riseFactor = 3, 1.08
	// A step's spread is its mean answer over its fastest. One step fewer will do if all are orderly.
	orderlySpread, widestSpread = 1.12, 2.5
	// tolerableWait is how long a queue may be without being limited.
	tolerableWait = time.Second
	// Answers that lose less than gentleSlope of the time that passes may as well be those of an upstream
	// that is getting slower. They are left alone until they take gentleWait, or gentleLost clients in a row leave.
	gentleSlope, gentleWait, gentleLost = 1.0 / 3, 5 * time.Second, 8
)

// quickAnswers are those that each onset ignores. Routes that pass the queue by would hide it.
var quickAnswers = [...]time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond}

// onset recognises a queue that grows: as the requests inside become more, even the fastest answer takes
// longer, and answers come no faster. Requests that do not wait for each other show neither.
type onset struct {
	began        time.Time // of this step
	inside       int       // then
	answers      int
	fastest, sum time.Duration

	last time.Duration // the fastest answer of the step before
	run  run
}

// run is a step and the slower ones that have followed it.
type run struct {
	began          time.Time
	rises, answers int
	all            int           // its answers, with those that came between its steps
	spread         float64       // the widest
	calm, wait     time.Duration // the fastest answer, and the least time that all inside would have taken
	// gentleRate is its answers a second, if it looks like a queue but grows gently.
	gentleRate float64
	lost       int // clients who have left since its last answer
}

// answered returns the rate of answers once there is a queue, and else 0.
func (o *onset) answered(now time.Time, took time.Duration, inside int) float64 {
	if o.run.lost = 0; o.began.IsZero() || inside < o.inside*3/4 || inside == 0 {
		*o = onset{began: now, inside: inside}
		return 0
	}
	if o.run.all++; inside <= o.inside { // the step begins when the growth does
		o.began, o.answers = now, 0
		return 0
	}
	if o.answers++; o.answers == 1 {
		o.fastest, o.sum = took, 0
	}
	o.fastest, o.sum = min(o.fastest, took), o.sum+took
	lasted := now.Sub(o.began)
	if o.answers < stepAnswers || lasted < stepTime || inside < o.inside+max(o.inside/4, stepRequests) {
		return 0
	}
	switch {
	case o.last > 0 && float64(o.fastest) >= riseFactor*float64(o.last):
		o.run.rises++
	case o.last == 0 || float64(o.fastest)*riseFactor < float64(o.last) || o.run.rises == 0: // workers that answer in waves make some steps level
		o.run = run{began: o.began, all: o.answers, calm: o.fastest, wait: math.MaxInt64}
	}
	// Those who queue wait about equally long.
	spread := o.sum.Seconds() / float64(o.answers) / o.fastest.Seconds()
	o.run.answers, o.run.spread = o.run.answers+o.answers, max(o.run.spread, spread)
	o.began, o.inside, o.answers, o.last = now, inside, 0, o.fastest
	if o.run.calm >= quickAnswers[1] { // slow workers answer in waves, during which nothing grows
		o.run.answers = o.run.all
	}
	perSecond := float64(o.run.answers) / now.Sub(o.run.began).Seconds()
	wait := time.Duration(float64(inside) / perSecond * float64(time.Second))
	o.run.wait = min(o.run.wait, wait)

	isLong := o.last >= o.run.calm+max(allowedWait, o.run.calm*2/3) && wait >= o.run.calm+tolerableWait
	isInOrder := o.run.rises >= risingSteps-1 && o.run.spread <= orderlySpread
	isGrowing := o.run.rises >= risingSteps && spread <= widestSpread && wait >= o.run.wait*3/2
	if !isLong || !isInOrder && !isGrowing {
		return 0
	}
	if float64(o.last-o.run.calm) >= gentleSlope*float64(now.Sub(o.run.began)) {
		o.run.gentleRate = 0
	} else if o.run.gentleRate = perSecond; o.last < gentleWait {
		return 0
	}
	return perSecond
}

// abandoned returns the rate of answers once a queue that grows gently is too long for its clients, and else 0.
func (o *onset) abandoned(after time.Duration) float64 {
	if after >= o.last {
		o.run.lost++
	}
	if o.run.lost < gentleLost {
		return 0
	}
	return o.run.gentleRate
}
