package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/proc"
)

func TestAFirstWakeKnowsTheRequestsBeforeTheSleep(t *testing.T) {
	t.Parallel()
	const (
		fill  = `kept.heap = require("crypto").randomBytes(128 << 20); 0`
		route = `Array.from({length: 1000}, (_, i) => kept.heap[i * 23 * 4096]).join()`
		sweep = `require("crypto").createHash("md5").update(kept.heap).digest("hex")`
	)
	for name, idles := range map[string]bool{"at once": false, "after idle work": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := pagedStack(t)
			s.eval(fill)
			var answer string
			if idles {
				s.untilSurveyed(app.Web, func() { answer = s.eval(route) })
				s.eval(sweep)
			} else {
				done := s.Attend("")
				answer = s.eval(route)
				done()
			}
			s.sleep()
			require.Equal(t, answer, s.eval(route))
			require.Less(t, s.faults(app.Web), int64(600))
		})
	}
}

func TestASurveyInALullListsWhatManyRoutesTouchedBehindTheWake(t *testing.T) {
	t.Parallel()
	const routes = `Array.from({length: 12000}, (_, i) => kept.heap[i * 6 * 4096]).reduce((a, b) => a + b)`
	s := pagedStack(t)
	s.eval(`kept.heap = require("crypto").randomBytes(300 << 20); 0`)
	web := s.running()[app.Web]
	eventually(t, "the boot's marks are cleared", web.study.idledSinceClearing.Load)
	web.study.idling.Store(false)
	var answer string
	eventually(t, "a survey is complete", func() bool {
		web.study.Forget()
		answer = s.eval(routes)
		s.sleepMu.Lock()
		defer s.sleepMu.Unlock()
		return web.surveyInLull(s.context()) == nil
	})
	img, err := image.Open(s.web.imageDir(), s.sleep().Parts[app.Web].Image, image.Options{})
	require.NoError(t, err)
	defer img.Close()
	behind := 0
	for range img.HotPages(true) {
		behind++
	}
	require.Greater(t, behind, 9000)
	require.Equal(t, answer, s.eval(routes))
}

func TestAFirstWakeKnowsWhatANewSessionNeeds(t *testing.T) {
	t.Parallel()
	s := pagedStack(t)
	require.NoError(t, s.Ensure(s.context(), app.DB))
	s.untilSurveyed(app.DB, func() {})
	require.Empty(t, s.pids("postgres: app"), "the rehearsal is over")
	s.sleep()
	require.NoError(t, s.database().Ping(s.context()))
	s.requireOrigins("", FromImage, "")
	require.Less(t, s.faults(app.DB), int64(150))
}

func TestAHealthCheckEndsASurvey(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("0")
	study := s.running()[app.Web].study
	eventually(t, "a survey is cut short", func() bool {
		s.Attend("")()
		require.Eventually(t, func() bool { return !study.due.Load() }, patience, 100*time.Microsecond) // a survey is brief
		s.EndSurvey()
		s.sleepMu.Lock()
		defer s.sleepMu.Unlock()
		return study.used.Load()
	})
}

func TestAFreezeEndsASurvey(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("0")
	survey, stop := context.WithCancel(s.context()) // it stands for one that would never end by itself
	s.sleepMu.Lock()
	context.AfterFunc(survey, s.sleepMu.Unlock)
	s.mu.Lock()
	s.traffic.stopSurvey = stop
	s.mu.Unlock()
	require.NoError(t, s.Freeze(s.context()))
	s.Thaw()
	require.ErrorIs(t, survey.Err(), context.Canceled)
}

// untilSurveyed repeats a request until a survey follows it, since one may time out on a busy machine.
func (s *testStack) untilSurveyed(name app.Part, request func()) {
	study := s.running()[name].study
	eventually(s.t, "a survey is complete", func() bool {
		done := s.Attend("")
		request()
		done()
		eventually(s.t, "a survey has begun", func() bool { return !study.due.Load() })
		s.sleepMu.Lock()
		defer s.sleepMu.Unlock()
		return !study.used.Load()
	})
}

// pagedStack is for tests that count faults, of which a whole wake has none.
func pagedStack(t *testing.T) *testStack {
	s := puppetStack(t, Options{})
	s.host.pagesAll = true
	return s
}

func (s *testStack) faults(name app.Part) int64 {
	stats := s.running()[name].pager.Stats()
	return stats.Faults + stats.HeldFaults
}

func TestALargeProcessHasItsMarksClearedMoreRarely(t *testing.T) {
	t.Parallel()
	const took, period = 40 * time.Millisecond, 20 * time.Second
	var s study
	s.clearTook.Store(int64(took))
	var spent time.Duration
	for start, at := time.Now(), time.Duration(0); at < period; at += time.Millisecond {
		if forget, _ := s.begin(start.Add(at), false); forget {
			spent += took
		}
	}
	require.Positive(t, spent)
	require.LessOrEqual(t, spent, period/100)
}

func TestSteadyRequestsAreHeldUpEverMoreRarely(t *testing.T) {
	t.Parallel()
	var s study
	var held, clears int
	start := time.Now()
	for at := time.Duration(0); at < time.Hour; at += 10 * time.Millisecond {
		forget, first := s.begin(start.Add(at), false)
		if first {
			held++
		}
		if forget {
			clears++
		}
		require.LessOrEqual(t, start.Add(at).Sub(s.cleared), max(time.Second, at/8), "a survey would see too many requests")
	}
	require.Less(t, held, 25)
	require.Less(t, clears, 150)
}

func TestAFirstWakeWithoutARequestBeforeItKnowsTheTimersAndTheRuntime(t *testing.T) {
	t.Parallel()
	const (
		tick    = `kept.ticks = 0; setInterval(() => { for (let i = 0; i < 1000; i++) kept.sum ^= kept.heap[i * 23 * 4096]; kept.ticks++ }, 100); 0`
		objects = `kept.table = new Uint32Array(2 << 20).map((_, i) => i); 0`
		lookUp  = `Array.from({length: 100}, (_, i) => kept.table[i * 37 % 100 * 10007]).join()`
	)
	s := pagedStack(t)
	s.eval(`kept.heap = require("crypto").randomBytes(128 << 20); 0`)
	s.eval(objects)
	answer := s.eval(lookUp)
	web := s.running()[app.Web]
	eventually(t, "the boot's marks are cleared", web.study.idledSinceClearing.Load)
	web.study.Forget() // as if the heap had been filled by the boot
	s.eval(tick)
	eventually(t, "the timer has run", func() bool { return s.eval("kept.ticks > 1") == "true" })
	s.sleep()
	s.eval("0")
	timers := s.faults(app.Web)
	require.Equal(t, answer, s.eval(lookUp))
	require.Less(t, timers, int64(100))
	require.Less(t, s.faults(app.Web)-timers, int64(10))
}

func TestADatabaseThatHadNoRequestWakesWithItsCatalogAndFillsBuffersAhead(t *testing.T) {
	t.Parallel()
	s := pagedStack(t)
	run := func(db *pgx.Conn, query string) {
		_, err := db.Exec(s.context(), query)
		require.NoError(t, err)
	}
	run(s.database(), `CREATE TABLE notes (id bigserial PRIMARY KEY, body text NOT NULL DEFAULT '');
		CREATE TABLE bulk AS SELECT repeat('x', 1000) FROM generate_series(1, 1400); INSERT INTO notes DEFAULT VALUES; ANALYZE`)
	require.NoError(t, s.db.Restart(s.context(), "for the test"))
	eventually(t, "the boot's marks are cleared", s.running()[app.DB].study.idledSinceClearing.Load)
	s.sleep()

	db := s.database()
	reads := func() int {
		counts, err := proc.Read(s.pids("postgres: app")[0], "io")
		require.NoError(t, err)
		return int(proc.Fields(counts).Number("syscr", 10))
	}
	before := reads()
	run(db, "SELECT body FROM notes WHERE id = 1; INSERT INTO notes (body) VALUES ('b')")
	require.Less(t, reads()-before, 20)

	zeros := s.running()[app.DB].pager.Stats().ZeroFaults
	run(db, "SELECT count(*) FROM bulk") // 400 pages
	require.Less(t, s.running()[app.DB].pager.Stats().ZeroFaults-zeros, int64(100))
}

func TestTablesAreReadAheadOnlyForADatabaseThatHasHadNoVisitor(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	var reads atomic.Int64
	s.spec.ReadBuffered = func() { reads.Add(1) }
	wake := func() {
		s.sleep()
		require.NoError(t, s.Ensure(s.context(), app.DB))
	}
	require.NoError(t, s.Ensure(s.context(), app.DB))
	wake()
	eventually(t, "the first wake reads them", func() bool { return reads.Load() == 1 })
	wake()
	require.NoError(t, s.db.Restart(s.context(), "for the test"))
	s.Attend("/")()
	wake()
	s.Kill() // which waits for any that is under way
	require.EqualValues(t, 1, reads.Load())
}
