package schedule

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// alarmDelay is how long the other replicas leave a wake to the home. It counts against a job's 5 s if that has died.
const alarmDelay = 500 * time.Millisecond

// alarm stays after it has rung, so that hearing of its time again wakes nothing.
type alarm struct {
	wakeUnix int64
	timer    *time.Timer
}

// SetAlarm has the stack woken at the time that its last seal names, or never if that is zero.
func (s *Scheduler) SetAlarm(id app.ID, wakeUnix int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old, set := s.alarms[id]; set && old.wakeUnix == wakeUnix {
		return
	} else if set {
		old.timer.Stop()
		delete(s.alarms, id)
	}
	if wakeUnix == 0 {
		return
	}
	due := time.Unix(wakeUnix, 0)
	s.alarms[id] = alarm{wakeUnix, time.AfterFunc(time.Until(due), func() {
		// An open epoch proves nothing: its owner may have died. To wake a stack twice does no harm.
		s.persist(s.node, id, due, alarmDelay, func(state ledger.State) bool { return state.WakeUnix != wakeUnix }, func(ctx context.Context) error {
			return s.wake(ctx, id)
		})
	})}
}
