package host

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/pace"
)

// Fencing can come at any moment. This test is not parallel, because it counts the
// descriptors and goroutines of the whole process.
func TestKillAtAnyMomentLeavesNothing(t *testing.T) {
	s := puppetStack(t, Options{PoolSize: -1, Pace: pace.New(pace.Options{})})
	s.spec.Likely = app.Parts
	s.eval("0")
	s.seal()
	usage := func() (descriptors, goroutines int) {
		open, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(open), runtime.NumGoroutine()
	}
	descriptors, goroutines := usage()

	uses := []func(context.Context, *Instance){
		func(ctx context.Context, in *Instance) { _ = in.Ensure(ctx, app.Web) },
		func(ctx context.Context, in *Instance) { _ = in.Ensure(ctx, app.Cache) },
		func(ctx context.Context, in *Instance) { in.Parts(); in.Busy(ctx) },
		func(ctx context.Context, in *Instance) {
			if in.Ensure(ctx, app.Web) == nil && in.Freeze(ctx) == nil {
				_, _ = in.Save(ctx)
				in.Thaw()
			}
		},
		func(ctx context.Context, in *Instance) {
			if candidate, err := in.Replace(ctx, s.spec.Release, s.spec.BundleDir, nil, nil); err == nil {
				candidate.Promote()
			}
		},
		func(ctx context.Context, in *Instance) {
			_, _ = in.Run(ctx, RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: []string{"true"}})
		},
	}
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for range 40 {
		s.restart() // the same images again: no answer is checked here
		ctx, cancel := context.WithCancel(t.Context())
		var users sync.WaitGroup
		for _, use := range uses {
			if random.IntN(2) == 0 {
				users.Go(func() { use(ctx, s.Instance) })
			}
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond << random.IntN(9)))))
		s.Kill()
		require.Empty(t, s.pids(""))
		cancel()
		users.Wait()
	}
	eventually(t, "all is freed", func() bool {
		descriptorsNow, goroutinesNow := usage()
		return descriptorsNow <= descriptors && goroutinesNow <= goroutines
	})
}
