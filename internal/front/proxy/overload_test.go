package proxy_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/proxy"
	"tidewell/internal/known"
)

func TestAnOverloadedAppGetsOnlyTheRequestsThatAreNotRefused(t *testing.T) {
	t.Parallel()
	test := func(t *testing.T, start func(http.HandlerFunc) *rig) {
		var served, refused atomic.Int64
		worker := make(chan struct{}, 1)
		r := start(func(http.ResponseWriter, *http.Request) {
			if worker <- struct{}{}; refused.Load() == 0 {
				time.Sleep(50 * time.Millisecond)
			}
			<-worker
		})
		var clients sync.WaitGroup
		for sent := 0; refused.Load() == 0 && sent < proxy.MaxHeldPerApp; sent++ {
			time.Sleep(15 * time.Millisecond)
			clients.Go(func() {
				if resp, text := r.post("/", "body"); resp.StatusCode == http.StatusOK {
					served.Add(1)
				} else {
					assert.Contains(t, text, "Too many requests are waiting")
					refused.Add(1)
				}
			})
		}
		clients.Wait()
		require.Positive(t, refused.Load())
		require.Equal(t, served.Load(), r.reached.Load())
	}
	for way := range ways {
		t.Run(way, func(t *testing.T) { inFakeTime(t, way, test) })
	}
}

func TestAQueueBehindThePlatformsPagesIsNoOverload(t *testing.T) {
	t.Parallel()
	const work = 50 * time.Millisecond
	for name, atTheDoor := range map[string]bool{"in the app": false, "at the door": true} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, "local", func(t *testing.T, start func(http.HandlerFunc) *rig) {
				var r *rig
				disk := make(chan struct{}, 1)
				useDisk := func() {
					select {
					case disk <- struct{}{}:
						time.Sleep(work)
						<-disk
					case <-time.After(4 * time.Second): // within the hold
					}
				}
				r = start(func(http.ResponseWriter, *http.Request) {
					if !atTheDoor {
						useDisk()
						r.heldUp.Add(int64(work))
					}
				})
				if atTheDoor {
					r.admit = func() error { useDisk(); return nil }
				}
				const requests = 300
				var clients sync.WaitGroup
				for range requests {
					time.Sleep(15 * time.Millisecond)
					clients.Go(func() { r.post("/", "body") })
				}
				clients.Wait()
				require.EqualValues(t, requests, r.reached.Load())
			})
		})
	}
}

func TestAnAppGoesOnAnsweringWavesBetweenWhichNoRequestIsOpen(t *testing.T) {
	t.Parallel()
	inFakeTime(t, "local", func(t *testing.T, start func(http.HandlerFunc) *rig) {
		const waves, perWave, patience = 6, 500, 3 * time.Second
		worker := make(chan struct{}, 1)
		r := start(func(http.ResponseWriter, *http.Request) {
			worker <- struct{}{}
			time.Sleep(20 * time.Millisecond)
			<-worker
		})
		var served [waves]atomic.Int64
		for wave := range waves {
			var clients sync.WaitGroup
			for i := range perWave {
				time.Sleep(4 * time.Millisecond)
				clients.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					if resp, err := r.client.Do(r.request(http.MethodGet, fmt.Sprint("/items/", wave*perWave+i), nil).WithContext(ctx)); err == nil {
						if _ = resp.Body.Close(); resp.StatusCode == http.StatusOK {
							served[wave].Add(1)
						}
					}
				})
			}
			clients.Wait()
			time.Sleep(3 * time.Second)
		}
		known.Bug(t, "waves-lose-the-limit", func(t known.T) { require.Greater(t, served[waves-1].Load(), int64(100)) })
		time.Sleep(time.Minute) // for the app to end
	})
}
