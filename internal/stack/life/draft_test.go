package life

import (
	"syscall"
	"testing"
	"time"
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
