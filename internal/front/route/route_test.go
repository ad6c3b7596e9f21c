package route_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/route"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// replica is how one fake node behaves.
type replica struct {
	takes  time.Duration
	err    error
	silent bool
}

// fleet is a directory whose hints lag behind its truth, and the nodes that it names.
type fleet struct {
	hint, truth directory.App
	era         uint64
	nodes       map[peer.ID]replica

	mu    sync.Mutex
	asked []peer.ID
}

func (f *fleet) HintApp(context.Context, string) (directory.App, error) { return f.hint, nil }

func (f *fleet) Lookup(context.Context, string) (directory.App, error) {
	if f.truth.ID == "" {
		return f.truth, directory.ErrNotFound
	}
	return f.truth, nil
}

func (f *fleet) Get(context.Context, string) (directory.Entry, error) {
	return directory.Entry{Value: []byte(f.truth.ID)}, nil
}

func (f *fleet) Era(string) uint64 { return f.era }

func (f *fleet) Ping(ctx context.Context, node peer.ID) error {
	if f.nodes[node].silent {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (f *fleet) Detour(_, _ peer.ID) {}

func (f *fleet) Locate(ctx context.Context, node peer.ID, _ stack.Ask) (stack.Answer, error) {
	f.mu.Lock()
	f.asked = append(f.asked, node)
	f.mu.Unlock()
	if err := f.Ping(ctx, node); err != nil {
		return stack.Answer{}, err
	}
	select {
	case <-time.After(f.nodes[node].takes):
		return stack.Answer{Node: node}, f.nodes[node].err
	case <-ctx.Done():
		return stack.Answer{}, ctx.Err()
	}
}

func TestLocate(t *testing.T) {
	entry := directory.App{ID: "shop.1", Replicas: []peer.ID{1, 2, 3}}
	gone := replica{err: stack.ErrUnknown}
	for name, test := range map[string]struct {
		nodes map[peer.ID]replica
		truth directory.App
		asked []peer.ID
		took  time.Duration
		err   error
	}{
		"a slow wake is waited for":  {map[peer.ID]replica{1: {takes: time.Second}}, entry, []peer.ID{1}, time.Second, nil},
		"a stuck home is hedged":     {map[peer.ID]replica{1: {takes: time.Hour}}, entry, []peer.ID{1, 2}, 1050 * time.Millisecond, nil},
		"a silent home is hedged":    {map[peer.ID]replica{1: {silent: true}}, entry, []peer.ID{1, 2}, 150 * time.Millisecond, nil},
		"a dead home is passed over": {map[peer.ID]replica{1: {err: peer.ErrUnreachable}}, entry, []peer.ID{1, 2}, 0, nil},
		"overload is final": {
			map[peer.ID]replica{1: {err: fmt.Errorf("%w: %w", stack.ErrUnavailable, pace.ErrBusy)}}, entry, []peer.ID{1}, 0, pace.ErrBusy,
		},
		"a moved app is looked up": {
			map[peer.ID]replica{1: gone, 2: gone, 3: gone}, directory.App{ID: "shop.2", Replicas: []peer.ID{4}}, []peer.ID{1, 2, 3, 4}, 0, nil,
		},
		"a destroyed app is not found": {map[peer.ID]replica{1: gone, 2: gone, 3: gone}, directory.App{}, []peer.ID{1, 2, 3}, 0, route.ErrNoApp},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fleet{hint: entry, truth: test.truth, nodes: test.nodes}
				router, began := route.New(f, f, "localhost"), time.Now()
				guess, err := router.Guess(t.Context(), "shop")
				require.NoError(t, err)
				home, _, err := router.Locate(t.Context(), guess, stack.Ask{Wake: app.Web})
				require.ErrorIs(t, err, test.err)
				require.Equal(t, test.asked, f.asked)
				require.Equal(t, test.took, time.Since(began))
				if err == nil {
					require.Equal(t, test.asked[len(test.asked)-1], home.Node)
					next, _ := router.Guess(t.Context(), "shop")
					require.Same(t, home, next)
				}
				time.Sleep(time.Minute) // a silent node is pinged for a while
			})
		})
	}
}

func TestASearchThatRunsOutOfTimeTellsWhyItsTriesFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := directory.App{ID: "shop.1", Replicas: []peer.ID{1, 2, 3}}
		failing := replica{takes: 70 * time.Millisecond, err: fmt.Errorf("%w: start db: it exited", stack.ErrUnavailable)}
		f := &fleet{hint: entry, truth: entry, nodes: map[peer.ID]replica{1: failing, 2: failing, 3: {err: peer.ErrUnreachable}}}
		for limit := time.Second; limit < 2*time.Second; limit += 33 * time.Millisecond { // within a try, or between two
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			_, _, err := route.New(f, f, "localhost").Locate(ctx, &route.Home{App: entry, Node: 1}, stack.Ask{Wake: app.DB})
			cancel()
			require.ErrorContains(t, err, "start db: it exited")
		}
		time.Sleep(time.Minute)
	})
}

func TestNoRequestWaitsForANodeThatIsListedAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{nodes: map[peer.ID]replica{1: {silent: true}}}
		router, began := route.New(f, f, "localhost"), time.Now()
		router.UseHealth(func(node peer.ID) bool { return node == 1 })
		home, _, err := router.Locate(t.Context(), &route.Home{App: directory.App{ID: "shop.1", Replicas: []peer.ID{1, 2, 3}}, Node: 1}, stack.Ask{})
		require.NoError(t, err)
		require.EqualValues(t, 2, home.Node)
		require.Zero(t, time.Since(began))
	})
}

func TestOnlyTheFirstRequestWaitsForASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := directory.App{ID: "shop.1", Replicas: []peer.ID{1, 2, 3}}
		f := &fleet{hint: entry, truth: entry, nodes: map[peer.ID]replica{1: {silent: true}}}
		router := route.New(f, f, "localhost")
		for _, want := range []time.Duration{150 * time.Millisecond, 0, 0} {
			began := time.Now()
			_, _, err := router.Locate(t.Context(), &route.Home{App: entry, Node: 1}, stack.Ask{Wake: app.Web})
			require.NoError(t, err)
			require.Equal(t, want, time.Since(began))
			time.Sleep(20 * time.Second)
		}
		time.Sleep(time.Minute)
	})
}

func TestCheckDomain(t *testing.T) {
	router := route.New(nil, &fleet{}, "Apps.Example.")
	for typed, want := range map[string]string{
		"Shop.Example.COM.": "shop.example.com", "bücher.example": "xn--bcher-kva.example", "a.b.apps.example": "a.b.apps.example",
		"shop.apps.example": "", "https://shop.example": "", "*.example": "", "10.0.0.1": "", "a..b": "", "": "",
	} {
		got, err := router.CheckDomain(typed)
		require.Equal(t, want, got, typed)
		require.Equal(t, want == "", err != nil, typed)
	}
}

func TestAKeptNameEndsWithItsEra(t *testing.T) {
	f := &fleet{hint: directory.App{ID: "shop.1", Replicas: []peer.ID{1}}}
	router := route.New(f, f, "localhost")
	old, err := router.Guess(t.Context(), "shop")
	require.NoError(t, err)
	old.Answered()
	f.hint.ID, f.era = "shop.2", 1
	require.Nil(t, router.Trusted("shop"))
	home, err := router.Guess(t.Context(), "shop")
	require.NoError(t, err)
	require.Equal(t, f.hint.ID, home.ID)
}

func TestThePlatformsNamesAreReserved(t *testing.T) {
	router := route.New(nil, &fleet{}, "apps.example.com")
	for host, want := range map[string]bool{
		"apps.example.com": true, "example.com": true, "www.shop.apps.example.com": true, "a.myblog.apps.example.com": true, "blog.shop.apps.example.com": true,
		"www.blog.apps.example.com": false, "blog.example.com": false, "myapps.example.com": false, "ample.com": false,
	} {
		require.Equal(t, want, router.IsReserved(host, "blog"), host)
	}
}
