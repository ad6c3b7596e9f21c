package group

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestWorkThatIsDueAlreadyRunsThoughManyAskAtOnce(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		var work sync.WaitGroup
		for range 16 {
			work.Go(func() {
				for range 500 {
					work.Add(1)
					realScheduler{}.After(0, work.Done)
				}
			})
		}
		work.Wait()
	})
}
