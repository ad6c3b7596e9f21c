package life

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
)

func drafting(t *testing.T, order Order) *script {
	s := serving(t, Request)
	order.Draft = true
	s.on(Ordered{ID: 1, Order: order}, "Clear")
	s.finish(nil, "")
	s.on(Left{Visit: 1}, "Draft")
	return s
}

func TestVisitsEnterDuringADraftAndGoOnBeforeTheTearDownEnds(t *testing.T) {
	s := drafting(t, Order{Force: Insist, HandOver: true})
	s.on(Arrived{Visit: 2}, "2 enters")
	s.after(time.Minute, "") // the guests' time is up meanwhile, and there are none
	s.finish(nil, "Clear guests")
	s.finish(nil, "")
	s.on(Arrived{Visit: 3}, "3 awaits sleep")
	s.on(Left{Visit: 2}, "Save hurried")
	s.finish(nil, "Seal")
	s.finish(nil, "End, TearDown sealed")
	s.on(Relieved{Epoch: 1}, "3 is refused")
	s.finish(nil, "Copy")
}

func TestVisitsWaitForAStackThatMayWakeHereAgain(t *testing.T) {
	s := drafting(t, Order{Force: Insist})
	s.finish(nil, "Save hurried")
	s.on(Arrived{Visit: 2}, "2 awaits sleep")
	s.finish(nil, "Seal")
	s.finish(nil, "End, TearDown sealed")
	s.on(Relieved{Epoch: 1}, "")
}

func TestAFullDiskGetsNoSecondDraft(t *testing.T) {
	s := drafting(t, Order{Force: Insist})
	s.finish(nil, "Save hurried")
	s.finish(syscall.ENOSPC, "Cancel, Thaw")
	s.finish(nil, "")
	s.after(retryPause, "Clear")
	s.finish(nil, "Save hurried")
}

func TestAnOrderThatOnlyHoldsEndsNoVisit(t *testing.T) {
	s := drafting(t, Order{Force: Hold})
	s.on(Arrived{Visit: 2}, "2 enters")
	s.finish(nil, "")
	s.on(Arrived{Visit: 3}, "3 awaits sleep")
	s.after(briefHold, "order 1 fails: "+errOutlasted.Error()+", Cancel, 3 enters")

	s.on(Ordered{ID: 2, Order: Order{Force: Hold, Draft: true}}, "Clear")
	s.finish(nil, "")
	s.after(RequestGrace, "order 2 fails: "+errOutlasted.Error()+", Cancel")
}

func TestAMoveDoesNotTakeADrainsPlace(t *testing.T) {
	s := drafting(t, Order{Force: Insist, HandOver: true})
	s.on(Ordered{ID: 2, Order: Order{Force: Hold, HandOver: true}}, "order 2 fails: "+errHandingOver.Error())
}

func TestASecondHandOverLeavesTheFirstAlone(t *testing.T) {
	s := drafting(t, Order{Force: Insist, HandOver: true})
	s.on(Ordered{ID: 2, Order: Order{Force: Insist, HandOver: true}}, "order 2 fails: "+errHandingOver.Error())
	s.finish(nil, "Save hurried")
	s.finish(nil, "Seal")
	s.finish(nil, "End, TearDown sealed")
	s.finish(nil, "Copy")
	s.on(Copied{Order: 1}, "order 1 is done")
	s.on(Ordered{ID: 3, Order: Order{Force: Insist, HandOver: true}}, "Copy")
}

func TestADrainTakesThePlaceOfAMove(t *testing.T) {
	s := drafting(t, Order{Force: Hold, HandOver: true})
	require.True(t, s.View().Moves)
	s.on(Ordered{ID: 2, Order: Order{Force: Insist, HandOver: true}}, "order 1 fails: "+errHandingOver.Error())
	s.on(Ordered{ID: 3, Order: Order{Force: Hold, HandOver: true}}, "order 3 fails: "+errHandingOver.Error())
	require.False(t, s.View().Moves)
}

func TestAStackThatLeavesIsNotStoppedForARenewal(t *testing.T) {
	s := serving(t, Request)
	s.on(Ordered{ID: 1, Order: Order{Stop: true}}, "")
	s.on(Ordered{ID: 2, Order: Order{Force: Insist, HandOver: true, Draft: true}}, "order 1 fails: "+errHandingOver.Error()+", Clear")
	s.on(Ordered{ID: 3, Order: Order{Force: Evict, Stop: true}}, "order 3 fails: "+errHandingOver.Error())
	s.finish(nil, "")
	s.on(Left{Visit: 1}, "Draft")
	s.finish(nil, "Save hurried")
}

func TestASaveHasTheOptionsOfItsOwnOrders(t *testing.T) {
	s := serving(t, Request)
	s.on(Ordered{ID: 1, Order: Order{Stop: true, Spared: []app.Part{app.Web, app.DB}}}, "")
	s.on(Ordered{ID: 2, Order: Order{Stop: true, Spared: []app.Part{app.Web, app.Cache}}}, "")
	s.on(Ordered{ID: 3, Order: Order{Stop: true, ForRoom: &host.RoomStop{}}}, "")
	s.on(Recalled{Order: 3}, "")
	s.on(Left{Visit: 1}, "TakeTurn")
	save := s.Step(s.at, Finished{Task: s.task})[0].(Save)
	require.Equal(t, []app.Part{app.Web}, save.Spared)
	require.Nil(t, save.ForRoom)
}
