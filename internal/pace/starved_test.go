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

	"tidewell/internal/deadline"
	"tidewell/internal/known"
)

// starvedNode has one processor, which its work shares in slices.
type starvedNode struct {
	*Scheduler
	processor chan struct{}
	working   sync.WaitGroup
	answered  atomic.Int64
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
		if n.AdmitWake(ctx, stack) != nil {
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
		}
	})
}

func (n *starvedNode) job(class Class, stack string, work time.Duration) {
	if release, err := n.Admit(context.Background(), class, stack); err == nil {
		defer release()
		n.compute(work)
	}
}

func TestAStarvedNodeStillWakesForVisitorsWhoHaveBeenRefused(t *testing.T) {
	const capacity = 2
	answeredAt := func(perSecond int) (answered int64) {
		synctest.Test(t, func(*testing.T) {
			n := newStarvedNode()
			for i := range 60 * perSecond {
				n.visit(strconv.Itoa(i))
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			n.working.Wait()
			answered = n.answered.Load()
		})
		return answered
	}
	assert.EqualValues(t, 60, answeredAt(1))
	overloaded := answeredAt(5 * capacity)
	known.Bug(t, "wakes-collapse-in-overload", func(t known.T) { assert.Greater(t, overloaded, int64(0.8*60*capacity)) })
}
