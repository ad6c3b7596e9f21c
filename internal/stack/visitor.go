package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/failpoint"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

var errEvicted = errors.New("it was ended because the app was suspended, or its node is stopping or being drained; try again")

// visitor is the caller's side of one visit: a request, a tunnel or a verb.
type visitor struct {
	*session // that it met; nil if there was none
	id       life.VisitID
	ask      Ask
	claimsOn *ledger.State // nil unless it may claim

	// ctx is set as it enters. It ends once it is cut off or dismissed, or with the epoch.
	ctx     context.Context
	dismiss context.CancelCauseFunc // nil unless it is a verb

	// Guarded by resident.mu:
	answer life.Answer
	news   chan struct{} // nil unless it has had to wait
}

func (v *visitor) hear(answer life.Answer) {
	if v.answer = answer; answer.Verdict == life.Enter && v.ctx == nil {
		if v.ctx = v.service.within(v.Context()); v.ask.Wake == "" {
			v.ctx, v.dismiss = context.WithCancelCause(v.ctx)
		}
	}
	wait.Notify(v.news)
}

// arrive returns a visitor who is inside, or neither that nor an error if the stack has no epoch here and claimsOn is nil.
func (m *Manager) arrive(ctx context.Context, ask Ask, asked time.Time, claimsOn *ledger.State) (*visitor, error) {
	v, kind := &visitor{id: life.VisitID(m.lastID.Add(1)), ask: ask, claimsOn: claimsOn}, life.Request
	r := m.lock(ask.ID)
	if ask.Wake == "" {
		kind = life.Command
	}
	r.visitors[v.id] = v
	v.session = r.session.Load()
	r.step(life.Arrived{Visit: v.id, Kind: kind, Route: ask.Route, MayClaim: claimsOn != nil})
	answer := v.answer
	if !answer.Verdict.IsFinal() {
		v.news = make(chan struct{}, 1)
	} else if v.session == nil {
		delete(r.visitors, v.id)
	}
	r.unlock()

	err := answer.Err
	if !answer.Verdict.IsFinal() {
		answer, err = v.await(ctx, asked, answer)
	}
	switch {
	case err == nil && answer.Verdict == life.Enter:
		return v, nil
	case v.session != nil:
		v.leave(life.Left{})
	}
	return nil, err
}

// await has a request that arrived at asked go elsewhere, if it is a slow disk that draws an idle sleep out.
func (v *visitor) await(ctx context.Context, asked time.Time, answer life.Answer) (life.Answer, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	for seen := life.Verdict(0); !answer.Verdict.IsFinal(); {
		if seen == 0 && answer.Verdict != 0 {
			failpoint.Hit("request.meets-sleep")
		}
		if seen != life.AwaitSleep && answer.Verdict == life.AwaitSleep {
			defer v.onceSleepHangs(ctx, asked, func() {
				giveUp(errOutpaced)
				v.end(errOutpaced)
			})()
		}
		seen = answer.Verdict
		switch err := wait.On(ctx, v.news); {
		case errors.Is(context.Cause(ctx), errOutpaced):
			return answer, errors.Join(errLeaving, errOutpaced)
		case err != nil && seen == 0:
			return answer, errors.Join(ledger.ErrNoQuorum, err)
		case err != nil:
			return answer, err
		}
		v.resident.mu.Lock()
		answer = v.answer
		v.resident.mu.Unlock()
	}
	return answer, answer.Err
}

// become fails only for a kind that is exclusive.
func (v *visitor) become(kind life.Kind) error {
	v.resident.mu.Lock()
	defer v.resident.unlock()
	v.answer.Err = nil
	v.resident.step(life.Became{Visit: v.id, Kind: kind})
	return v.answer.Err
}

func (v *visitor) leave(left life.Left) {
	r := v.resident
	r.mu.Lock()
	defer r.unlock()
	left.Visit = v.id
	r.step(left)
	if delete(r.visitors, v.id); v.dismiss != nil {
		v.dismiss(nil)
	}
}
