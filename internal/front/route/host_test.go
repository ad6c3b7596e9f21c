package route_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/route"
	"tidewell/internal/peer"
)

// registry is a directory with one domain. Its answers are as old as they are slow.
type registry struct {
	fleet
	owner app.ID
	takes time.Duration
	err   error
	reads atomic.Int64
}

func (r *registry) change(edit func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit()
}

func (r *registry) Get(context.Context, string) (directory.Entry, error) {
	r.reads.Add(1)
	r.mu.Lock()
	entry, takes, err := directory.Entry{Value: []byte(r.owner)}, r.takes, r.err
	r.mu.Unlock()
	time.Sleep(takes)
	return entry, err
}

func withDomain(t *testing.T, test func(r *registry, resolve func() (app.ID, error))) {
	synctest.Test(t, func(t *testing.T) {
		r := &registry{owner: "old.1", takes: 10 * time.Millisecond}
		router := route.New(r, r, "localhost")
		resolve := func() (app.ID, error) {
			_, id, err := router.Resolve(t.Context(), "shop.example")
			return id, err
		}
		id, err := resolve()
		require.NoError(t, err)
		require.Equal(t, r.owner, id)
		test(r, resolve)
		time.Sleep(time.Minute)
	})
}

func TestRequestsThatComeTogetherAllFollowAMovedDomain(t *testing.T) {
	withDomain(t, func(r *registry, resolve func() (app.ID, error)) {
		r.change(func() { r.owner, r.takes = "new.1", 2*time.Second })
		time.Sleep(10 * time.Second)
		var requests sync.WaitGroup
		for range 6 {
			requests.Go(func() {
				id, _ := resolve()
				assert.EqualValues(t, "new.1", id)
			})
		}
		requests.Wait()
		require.EqualValues(t, 2, r.reads.Load())
	})
}

func TestASlowReadFromBeforeAMoveIsNotUsedAfterIt(t *testing.T) {
	withDomain(t, func(r *registry, resolve func() (app.ID, error)) {
		time.Sleep(10 * time.Second)
		r.change(func() { r.takes = 3 * time.Second })
		go func() { _, _ = resolve() }()
		synctest.Wait()
		r.change(func() { r.owner, r.takes = "new.1", 0 })
		time.Sleep(route.DomainLease)
		id, _ := resolve()
		require.EqualValues(t, "new.1", id)
	})
}

func TestADomainOutlivesNeitherItsQuorumNorItsRemoval(t *testing.T) {
	withDomain(t, func(r *registry, resolve func() (app.ID, error)) {
		for _, test := range [][2]error{{directory.ErrUnavailable, directory.ErrUnavailable}, {nil, nil}, {directory.ErrNotFound, route.ErrNoApp}} {
			r.change(func() { r.err = test[0] })
			time.Sleep(route.DomainLease)
			_, err := resolve()
			require.ErrorIs(t, err, test[1])
		}
	})
}

func TestSteadyRequestsDoNotWaitForTheirDomain(t *testing.T) {
	withDomain(t, func(_ *registry, resolve func() (app.ID, error)) {
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			began := time.Now()
			_, err := resolve()
			require.NoError(t, err)
			require.Zero(t, time.Since(began))
		}
	})
}

// anyCopy gives a registry's hints, with or without its quorum.
type anyCopy struct{ *registry }

func (anyCopy) Usable() bool        { return true }
func (anyCopy) List(app.ID, string) {}

func (c anyCopy) Hint(context.Context, string) (app.ID, error) {
	c.mu.Lock()
	owner, takes := c.owner, c.takes
	c.mu.Unlock()
	time.Sleep(takes)
	return owner, nil
}

func (c anyCopy) HintWithDoor(ctx context.Context, host string) (app.ID, peer.ID, error) {
	id, err := c.Hint(ctx, host)
	return id, 0, err
}

// A stack that a recovered shard has forgotten would bear such a hint out.
func TestNoHintIsOlderThanALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &registry{owner: "old.1", takes: 10 * time.Millisecond}
		router := route.New(r, r, "localhost")
		router.UseDomainHints(anyCopy{r})
		aim := func() app.ID {
			target, _ := router.Aim(t.Context(), "shop.example")
			return target.ID
		}
		require.EqualValues(t, "old.1", aim())
		for _, next := range []app.ID{"second.1", "third.1"} { // after a lease, and after a hint
			r.change(func() { r.owner, r.err = next, directory.ErrUnavailable })
			time.Sleep(route.DomainLease)
			require.Equal(t, next, aim())
			_, _, err := router.Resolve(t.Context(), "shop.example")
			require.ErrorIs(t, err, directory.ErrUnavailable, "a hint is no lease")
		}

		time.Sleep(route.DomainLease)
		r.change(func() { r.takes = 3 * time.Second })
		go aim()
		synctest.Wait()
		r.change(func() { r.owner, r.takes, r.err = "last.1", 0, nil })
		time.Sleep(route.DomainLease)
		require.EqualValues(t, "last.1", aim(), "the hint that was under way is too old")
		time.Sleep(time.Minute)
	})
}
