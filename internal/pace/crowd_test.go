package pace

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/deadline"
)

func (s *Scheduler) turnFor(stack string) *WakeTurn {
	return s.WakeTurn(stack, time.Now().Add(deadline.Hold))
}

// starvedNode has one processor, which its work shares in slices.
type starvedNode struct {
	*Scheduler
	processor         chan struct{}
	working           sync.WaitGroup
	answered, refused atomic.Int64
}

func newStarvedNode() *starvedNode {
	return &starvedNode{Scheduler: newTwoSlots(), processor: make(chan struct{}, 1)}
}

func (n *starvedNode) compute(work time.Duration) {
	const slice = 10 * time.Millisecond
	for range work / slice {
		n.processor <- struct{}{}
		time.Sleep(slice)
		<-n.processor
	}
}

// visit costs half a second, with its save. A wake that has begun goes on without its visitor.
func (n *starvedNode) visit(stack string) {
	n.working.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), deadline.Hold)
		defer cancel()
		turn := n.turnFor(stack)
		defer turn.End()
		if turn.Begin(context.Background()) != nil {
			n.refused.Add(1)
			return
		}
		up := make(chan struct{})
		n.working.Go(func() {
			n.compute(50 * time.Millisecond)
			n.job(WorkingSet, stack, 150*time.Millisecond)
			n.compute(100 * time.Millisecond)
			close(up)
			n.job(Background, stack, 200*time.Millisecond)
		})
		select {
		case <-up:
			n.answered.Add(1)
		case <-ctx.Done():
			n.refused.Add(1)
		}
	})
}

func (n *starvedNode) job(class Class, stack string, work time.Duration) {
	if release, err := n.Admit(context.Background(), class, stack); err == nil {
		defer release()
		n.compute(work)
	}
}

func TestAStarvedNodeKeepsItsRateOfWakesAndIsSoonNormal(t *testing.T) {
	const capacity = 2
	for _, times := range []int{2, 5} {
		synctest.Test(t, func(t *testing.T) {
			n := newStarvedNode()
			for i := range 60 * capacity * times {
				n.visit(strconv.Itoa(i))
				time.Sleep(time.Second / time.Duration(capacity*times))
			}
			t.Logf("at %dx: %d answered", times, n.answered.Load())
			assert.Greater(t, n.answered.Load(), int64(0.8*60*capacity))
			time.Sleep(5 * time.Second)
			refused := n.refused.Load()
			for i := range 10 {
				n.visit("later " + strconv.Itoa(i))
				time.Sleep(time.Second)
			}
			n.working.Wait()
			assert.Equal(t, refused, n.refused.Load())
		})
	}
}

func TestWakesThatWaitForSomethingElseHoldNoOtherUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newTwoSlots(), time.Now()
		for i := range 20 {
			turn := s.turnFor(strconv.Itoa(i))
			require.NoError(t, turn.Begin(t.Context()))
			time.AfterFunc(deadline.Hold, turn.End)
			time.Sleep(time.Second)
		}
		require.Equal(t, 20*time.Second, time.Since(began))
		time.Sleep(deadline.Hold)
	})
}

func TestAStacksVisitorsShareOneTurnOnACrowdedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		s.jobs[WorkingSet].typical = time.Second
		ctx, first := t.Context(), s.turnFor("first")
		for _, turn := range []*WakeTurn{first, s.turnFor("second"), s.turnFor("second")} {
			require.NoError(t, turn.Begin(ctx))
		}
		var page sync.WaitGroup
		for range 6 {
			page.Go(func() { assert.NoError(t, s.turnFor("third").Begin(ctx)) })
		}
		synctest.Wait()
		first.End()
		page.Wait()
		require.ErrorIs(t, s.turnFor("fourth").Begin(ctx), ErrBusy)
	})
}
