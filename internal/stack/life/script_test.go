package life

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/ledger"
)

var (
	start   = time.Unix(1_800_000_000, 0)
	errDisk = errors.New("disk")
)

// script steps a Life, and compares each step's effects with a line of text. Checks are left out.
type script struct {
	testing.TB
	Life
	at time.Time
}

func describe(effect Effect) string {
	flags := func(name string, set map[string]bool) string {
		for _, flag := range []string{"guests", "stop", "hurried", "sealed"} {
			if set[flag] {
				name += " " + flag
			}
		}
		return name
	}
	switch e := effect.(type) {
	case Answer:
		return fmt.Sprint(e.Visit, [...]string{"", " awaits thaw", " awaits sleep", " enters", " finds no epoch", " is refused"}[e.Verdict])
	case Dismiss:
		return fmt.Sprint(e.Visit, " is dismissed")
	case Done:
		if e.Err != nil {
			return fmt.Sprint("order ", e.Order, " fails: ", e.Err)
		}
		return fmt.Sprint("order ", e.Order, " is done")
	case Clear:
		return flags("Clear", map[string]bool{"guests": e.Guests})
	case Save:
		return flags("Save", map[string]bool{"stop": e.Stop, "hurried": e.Hurried})
	case TearDown:
		return flags("TearDown", map[string]bool{"sealed": e.Sealed})
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", effect), "life.")
}

func (s *script) step(event Event) (lines []string) {
	for _, effect := range s.Step(s.at, event) {
		if _, isCheck := effect.(Check); !isCheck {
			lines = append(lines, describe(effect))
		}
	}
	return lines
}

func (s *script) on(event Event, want string) {
	s.Helper()
	require.Equal(s, want, strings.Join(s.step(event), ", "))
}

func (s *script) finish(err error, want string) {
	s.Helper()
	s.on(Finished{Task: s.task, Err: err}, want)
}

// after expects nothing to happen for so long, with a Tick at each deadline.
func (s *script) after(d time.Duration, want string) {
	s.Helper()
	end := s.at.Add(d)
	for next := s.Deadline(); !next.IsZero() && next.Before(end); next = s.Deadline() {
		s.at = next
		s.on(Tick{}, "")
	}
	if s.at = end; want != "" {
		require.Equal(s, end, s.Deadline())
	}
	s.on(Tick{}, want)
}

// serving returns a stack with visit 1 inside, which sleeps after an idle minute.
func serving(t *testing.T, kind Kind) *script {
	s := &script{TB: t, at: start}
	s.on(Arrived{Visit: 1, Kind: kind, MayClaim: true}, "Claim")
	s.on(IdleSet{Epoch: 1, Idle: time.Minute}, "")
	s.finish(nil, "1 enters")
	return s
}

func saving(t *testing.T) *script {
	s := serving(t, Request)
	s.on(Left{Visit: 1}, "")
	s.after(time.Minute, "TakeTurn")
	s.finish(nil, "Save")
	return s
}

func TestAWakeAndASleep(t *testing.T) {
	s := saving(t)
	s.finish(nil, "Seal")
	s.on(Arrived{Visit: 2}, "2 awaits sleep")
	s.finish(nil, "End, TearDown sealed")
	s.after(time.Hour, "")
	s.finish(nil, "2 finds no epoch")
	require.True(t, s.IsBlank())
	require.Zero(t, s.Deadline())
}

func TestASaveThatWasCancelledIsNeverSealed(t *testing.T) {
	s := saving(t)
	save := s.task
	s.on(Arrived{Visit: 2}, "Cancel, 2 awaits thaw")
	s.finish(nil, "Thaw")
	s.on(Finished{Task: save}, "")
	s.finish(nil, "2 enters")
}

func TestAThawThatHangsEndsTheEpoch(t *testing.T) {
	s := saving(t)
	s.on(Arrived{Visit: 2}, "Cancel, 2 awaits thaw")
	s.after(20*time.Second, "End, 2 awaits sleep")
	s.after(time.Second, "2 is refused")
	s.finish(errDisk, "TearDown")
}

func TestAnEpochThatEndsInItsSaveIsNotSealed(t *testing.T) {
	s := saving(t)
	s.on(Lost{Epoch: 1, Cause: errDisk}, "End")
	s.finish(nil, "TearDown")
}

func TestASealThatEndsTheTenureFirstStillCounts(t *testing.T) {
	s := saving(t)
	s.finish(nil, "Seal")
	s.on(Lost{Epoch: 1, Cause: ledger.ErrFenced}, "End")
	s.finish(nil, "TearDown sealed")
}

func TestOnlyAnOutdatedClaimIsTriedAgain(t *testing.T) {
	s := &script{TB: t, at: start}
	s.on(Arrived{Visit: 1, MayClaim: true}, "Claim")
	s.finish(ledger.ErrOutdated, "End, 1 awaits sleep, TearDown")
	s.finish(errDisk, "1 finds no epoch")
	s.on(Arrived{Visit: 2, MayClaim: true}, "Claim")
	s.on(Lost{Epoch: 1, Cause: errDisk}, "")
	s.finish(errDisk, "End, 2 is refused, TearDown")
}

func TestAnOutdatedClaimIsGivenTimeToEnd(t *testing.T) {
	s := &script{TB: t, at: start}
	s.on(Arrived{Visit: 1, MayClaim: true}, "Claim")
	s.finish(ledger.ErrOutdated, "End, 1 awaits sleep, TearDown")
	s.after(ClaimPatience, "1 is refused")
}

func TestNobodyWaitsForAClaimThatHangs(t *testing.T) {
	s := &script{TB: t, at: start}
	s.on(Arrived{Visit: 1, MayClaim: true}, "Claim")
	s.after(ClaimPatience, "1 is refused")
	s.on(Arrived{Visit: 2}, "2 is refused")
	s.finish(nil, "")
	s.on(Arrived{Visit: 3}, "3 enters")
}

func TestAHealthCheckDoesNotPutSleepOff(t *testing.T) {
	s := serving(t, Request)
	s.on(Left{Visit: 1}, "")
	s.after(50*time.Second, "")
	s.on(Arrived{Visit: 2}, "2 enters")
	s.on(Became{Visit: 2, Kind: HealthCheck}, "")
	s.on(Left{Visit: 2}, "")
	s.after(10*time.Second, "TakeTurn")
	s.finish(Busy("a job runs"), "Cancel")
	require.Equal(t, "a job runs", s.View().KeptAwake)
	s.after(30*time.Second, "TakeTurn")
}

func TestAnOrderWaitsForTheRequestThatTheStackWasWokenFor(t *testing.T) {
	s := serving(t, Request)
	s.on(Ordered{ID: 9}, "")
	s.on(Left{Visit: 1, Herald: true}, "")
	s.after(heraldLead/2, "")
	s.on(Arrived{Visit: 2}, "2 enters")
	s.on(Left{Visit: 2}, "TakeTurn")
	s.on(Arrived{Visit: 3}, "3 enters")
	s.on(Left{Visit: 3}, "Cancel, order 9 fails: "+ErrCancelled.Error())
}

func TestOneChangeRunsAtATime(t *testing.T) {
	s := serving(t, Command)
	s.on(Arrived{Visit: 2, Kind: Command}, "2 enters")
	s.on(Became{Visit: 1, Kind: Change}, "1 enters")
	s.on(Became{Visit: 2, Kind: Change}, "2 is refused")
	s.on(Became{Visit: 1, Kind: Command}, "")
	s.on(Became{Visit: 2, Kind: Change}, "2 enters")
}

func TestEventStreamsOnEverNewRoutesHoldOthersOnlyBriefly(t *testing.T) {
	s := serving(t, Stream)
	s.on(Ordered{ID: 9, Order: Order{Force: Insist, HandOver: true}}, "Clear")
	s.finish(nil, "")
	for i, room := range []string{"ann", "bob", "eve"} {
		id := VisitID(2 + i)
		s.on(Arrived{Visit: id, Route: "GET /events/" + room}, fmt.Sprint(id, " enters"))
		s.on(Became{Visit: id, Kind: Events}, "")
		if i == maxReprieves {
			s.after(RequestGrace, "Save hurried")
			return
		}
		s.after(RequestGrace, "")
		s.after(briefHold, "")
	}
}

func TestADrain(t *testing.T) {
	s := serving(t, Stream)
	s.on(Ordered{ID: 9, Order: Order{Force: Insist, HandOver: true}}, "Clear")
	s.finish(nil, "")
	s.on(Arrived{Visit: 2, Route: "GET /rooms/1/poll"}, "2 enters")
	s.on(Arrived{Visit: 3}, "3 enters")
	s.on(Left{Visit: 3}, "")
	s.after(RequestGrace, "")
	s.on(Arrived{Visit: 4, Route: "GET /"}, "4 awaits sleep")
	s.on(Arrived{Visit: 5, Route: "GET /rooms/2/poll"}, "5 awaits sleep")
	s.after(briefHold, "4 enters")
	s.on(Left{Visit: 4}, "")
	s.on(Left{Visit: 2}, "Save hurried")
	s.finish(nil, "Seal")
	s.finish(nil, "End, TearDown sealed")
	s.finish(nil, "5 finds no epoch, Copy")
	require.Equal(t, Copying, s.Phase())
	s.on(Copied{Order: 9}, "order 9 is done")
	s.after(time.Hour, "")
	s.on(DrainEnded{Order: 9}, "")
	s.after(LeaveWithin-1, "")
	s.on(Arrived{Visit: 6, MayClaim: true}, "6 is refused")
	s.after(1, "")
	require.True(t, s.IsBlank())
}

// It used to shut the door and open it again each half second, until the command had ended.
func TestNobodyIsHeldWhileAnEvictionWaitsForAGuest(t *testing.T) {
	s := serving(t, Command)
	s.on(Ordered{ID: 8, Order: Order{Force: Evict, Stop: true}}, "Clear")
	s.on(Ordered{ID: 9, Order: Order{Force: Insist}}, "")
	s.finish(nil, "")
	s.after(RequestGrace, "order 8 fails: "+ErrGuests.Error())
	s.on(Arrived{Visit: 2}, "2 enters")
	s.on(Left{Visit: 2}, "")
	s.after(guestGrace-RequestGrace, "1 is dismissed, Clear guests")
	s.on(Arrived{Visit: 3, Kind: Command}, "3 awaits sleep")
	s.finish(nil, "Save hurried")
}

func TestAnOrderThatInsistsTriesAgain(t *testing.T) {
	s := serving(t, Request)
	s.on(Left{Visit: 1}, "")
	s.on(Ordered{ID: 9, Order: Order{Force: Insist, Stop: true}}, "Clear")
	s.finish(nil, "Save stop hurried")
	s.on(Arrived{Visit: 2}, "2 awaits sleep")
	s.finish(errDisk, "Cancel, Thaw")
	s.finish(nil, "2 enters")
	s.after(retryPause, "Clear")
	s.on(Recalled{Order: 9}, "Cancel")
	require.Equal(t, Serving, s.Phase())
}

func TestAStackThatWasGivenUpStaysAwayUntilAnotherHasIt(t *testing.T) {
	s := serving(t, Request)
	s.on(Lost{Epoch: 1, Cause: errDisk, GiveUp: true}, "End, TearDown")
	s.finish(errDisk, "")
	s.on(Arrived{Visit: 2, MayClaim: true}, "2 is refused")
	s.on(Superseded{}, "")
	s.on(Arrived{Visit: 3, MayClaim: true}, "Claim")
}

func TestAStallCostsItsVisitsAndNothingElse(t *testing.T) {
	s := serving(t, Stream)
	s.on(StoodStill{Epoch: 1, Cause: errDisk}, "CutOff, Recover")
	s.on(Left{Visit: 1}, "")
	s.on(Ordered{ID: 9, Order: Order{Force: Insist}}, "order 9 fails: disk")
	s.on(Arrived{Visit: 2}, "")
	s.after(ClaimPatience, "2 is refused")
	s.after(4*time.Minute, "")
	s.on(Arrived{Visit: 3}, "")
	s.finish(nil, "3 enters")
	s.on(StoodStill{Epoch: 1, Cause: errDisk}, "CutOff, Recover")
	s.after(StallPatience, "End")
}

func TestAStallUndoesASave(t *testing.T) {
	s := saving(t)
	s.on(StoodStill{Epoch: 1, Cause: errDisk}, "Cancel")
	s.finish(errDisk, "Thaw")
	s.finish(nil, "CutOff, Recover")
}

func TestAVisitWaitsForASaveThatIsIrrevocable(t *testing.T) {
	s := serving(t, Request)
	s.on(Left{Visit: 1}, "")
	s.after(time.Minute, "TakeTurn")
	s.on(Irrevocable{Epoch: 1}, "")
	s.finish(nil, "Save hurried")
	s.on(Arrived{Visit: 2}, "2 awaits sleep")
	s.finish(errDisk, "Cancel, Thaw")
	s.finish(nil, "2 enters")
}
