package faults

import (
	_ "embed"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

//go:embed testdata/tally.js
var tallySource string

// outcome is what a client knows of its write.
type outcome string

const (
	acknowledged outcome = "acknowledged"
	refused      outcome = "refused"
	unknown      outcome = "unknown"
)

// tenant is one tally app, and all that its clients have been told. Every read is
// checked against that.
type tenant struct {
	*harness.Cluster
	t    *testing.T
	name string
	id   app.ID

	mu     sync.Mutex
	writes []outcome      // write n is at n-1
	cache  int            // the highest value that the cache has taken or served
	memory map[string]int // the same for each process, by its boot
}

// view is the app's answer to a read. A Cache or Memory of zero is empty.
type view struct {
	Boot, Label   string
	Memory, Cache int
	Rows, Lines   []int
}

func tallyFolder(t *testing.T) string {
	return harness.NodeApp(t, map[string]string{"server.js": tallySource})
}

// deployTenant returns an app that is awake on home and has one write.
func deployTenant(t *testing.T, c *harness.Cluster, name string, home *dev.Node) *tenant {
	t.Helper()
	c.Deploy(name, tallyFolder(t), "--node", home.Name, "-e", "LABEL=first")
	a := newTenant(t, c, name)
	require.Equal(t, home, c.Owner(name))
	a.write(home)
	return a
}

func newTenant(t *testing.T, c *harness.Cluster, name string) *tenant {
	return &tenant{Cluster: c, t: t, name: name, id: c.Status(name).ID, memory: map[string]int{}}
}

// in returns the tenant to its own test when the subtest t ends.
func (a *tenant) in(t *testing.T) {
	outer, cluster := a.t, a.Cluster
	a.t, a.Cluster = t, cluster.With(t)
	t.Cleanup(func() { a.t, a.Cluster = outer, cluster })
}

func (a *tenant) owner() *dev.Node { return a.Owner(a.name) }
func (a *tenant) sleep()           { a.Sleep(a.name) }

// tryWrite sends one write with some random bytes. It is safe on any goroutine.
func (a *tenant) tryWrite(via *dev.Node, bytes int) outcome {
	a.mu.Lock()
	a.writes = append(a.writes, unknown)
	n := len(a.writes)
	a.mu.Unlock()

	reply, err := harness.Send(a.Context(), via, http.MethodPost, a.name, fmt.Sprintf("/write?n=%d&bytes=%d", n, bytes), "")

	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case err == nil && reply.Status == http.StatusOK:
		a.writes[n-1], a.cache = acknowledged, max(a.cache, n)
	case err == nil && reply.Status == http.StatusServiceUnavailable:
		a.writes[n-1] = refused
	}
	return a.writes[n-1]
}

// write sends new writes until one is acknowledged.
func (a *tenant) write(via *dev.Node) {
	a.t.Helper()
	a.Eventually(a.name+" takes a write", func() bool { return a.tryWrite(via, 16) == acknowledged })
}

// beginRead sends one read. The function that it returns waits for the reply, and
// checks it if it is the app's answer.
func (a *tenant) beginRead(via *dev.Node) func() (view, bool) {
	a.mu.Lock()
	writes, cache := slices.Clone(a.writes), a.cache
	a.mu.Unlock()
	ctx := a.Context()
	await := inBackground(func() harness.Reply {
		reply, err := harness.Send(ctx, via, http.MethodGet, a.name, "/read", "")
		if err != nil {
			return harness.Reply{}
		}
		return reply
	})
	return func() (got view, answered bool) {
		a.t.Helper()
		reply := await()
		require.NotEqual(a.t, http.StatusNotFound, reply.Status, "%s is said not to exist", a.name)
		if reply.Status != http.StatusOK {
			return got, false
		}
		reply.JSON(a.t, &got)
		a.check(got, writes, cache)
		return got, true
	}
}

// check compares a view with the writes and the cache value that were known as its read began.
func (a *tenant) check(got view, before []outcome, cacheBefore int) {
	a.t.Helper()
	a.mu.Lock()
	defer a.mu.Unlock()
	for place, stored := range map[string][]int{"the database": got.Rows, "/data": got.Lines} {
		for i, outcome := range before {
			require.True(a.t, outcome != acknowledged || slices.Contains(stored, i+1), "%s: %s lost write %d: %v", a.name, place, i+1, stored)
		}
		for _, n := range stored {
			require.Positive(a.t, n, "%s: %s has a fenced copy's write", a.name, place)
			require.NotEqual(a.t, refused, a.writes[n-1], "%s: %s has write %d", a.name, place, n)
		}
		require.Len(a.t, slices.Compact(slices.Sorted(slices.Values(stored))), len(stored), "%s: %s has a write twice", a.name, place)
	}
	require.True(a.t, got.Cache == 0 || got.Cache >= cacheBefore, "%s: the cache went back from %d to %d", a.name, cacheBefore, got.Cache)
	require.GreaterOrEqual(a.t, got.Memory, a.memory[got.Boot], "%s: the app's memory went back", a.name)
	a.cache, a.memory[got.Boot] = max(a.cache, got.Cache), got.Memory
}

// read reads until the app answers.
func (a *tenant) read(via *dev.Node) (got view) {
	a.t.Helper()
	a.Eventually(a.name+" answers", func() (answered bool) {
		got, answered = a.beginRead(via)()
		return answered
	})
	return got
}

// readSince is read for an app that must be back within the deadline of a fault.
func (a *tenant) readSince(fault time.Time, via *dev.Node) view {
	a.t.Helper()
	got := a.read(via)
	took := time.Since(fault)
	a.t.Logf("%s answered %v after the fault", a.name, took.Round(time.Millisecond))
	require.Less(a.t, took, takeoverDeadline)
	return got
}

// writeAndRead returns the view that follows a new write.
func (a *tenant) writeAndRead(via *dev.Node) view {
	a.t.Helper()
	a.write(via)
	return a.read(via)
}

func (a *tenant) loadBallast() {
	a.t.Helper()
	a.GetPatiently(a.Live(), a.name, "/ballast/load").JSON(a.t, new(bool))
}

// ballast returns for each part whether its ballast is "whole" or "empty". It may never be wrong.
func (a *tenant) ballast(via *dev.Node) (got map[app.Part]string) {
	a.t.Helper()
	var reply harness.Reply
	a.Eventually(a.name+" reads its ballast", func() bool {
		reply = a.Get(via, a.name, "/ballast/check")
		return reply.Status == http.StatusOK
	})
	reply.JSON(a.t, &got)
	require.NotContains(a.t, reply.Body, "wrong")
	require.Equal(a.t, "whole", got[app.DB])
	return got
}
