package api

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/stack"
)

func TestAClockThatWasAheadBarsNoDeploy(t *testing.T) {
	now := time.Now()
	check := func(ordered time.Duration) error {
		return checkNotOvertaken(client.Change{Code: &client.Code{}, Began: now.Add(-time.Minute)}, []app.Release{{OrderedUnixMS: now.Add(ordered).UnixMilli()}}, now)
	}
	require.Error(t, check(-time.Second))
	require.NoError(t, check(time.Hour))
}

// history is an app's releases, on a home whose clock a test sets.
type history struct {
	releases []app.Release
	now      time.Time
}

func newHistory(t *testing.T) *history {
	h := &history{now: time.Unix(2e9, 0)}
	require.NoError(t, h.end(deployOf("first")))
	return h
}

func deployOf(bundle string) client.Change { return client.Change{Code: &client.Code{Bundle: bundle}} }

func (h *history) begin(change client.Change) client.Change {
	h.now = h.now.Add(time.Second)
	change.Began, change.Outset = h.now, client.Outset{Version: len(h.releases), UnixMS: h.now.UnixMilli()}
	return change
}

func (h *history) end(change client.Change) error {
	h.now = h.now.Add(time.Second)
	var current app.Release
	if len(h.releases) > 0 {
		current = h.releases[len(h.releases)-1]
	}
	next, err := change.Apply(current)
	if err != nil {
		return err
	} else if err := checkNotOvertaken(change, h.releases, h.now); err != nil {
		return err
	} else if err := checkUndoesNothing(change, h.releases, next, h.now); err != nil {
		return err
	}
	stampOrder(&next, change, current)
	next.Version++
	h.releases = append(h.releases, next)
	return nil
}

func TestAChangeUndoesNoneThatBeganAfterIt(t *testing.T) {
	set := func(name, value string) client.Change { return client.Change{SetEnv: map[string]string{name: value}} }
	rollback := client.Change{Rollback: -1}
	for name, c := range map[string]struct {
		earlier, later client.Change
		clash          bool
	}{
		"two deploys":          {deployOf("a"), deployOf("b"), true},
		"rollback and deploy":  {rollback, deployOf("b"), true},
		"rollback and setting": {rollback, set("A", "1"), true},
		"one variable":         {set("A", "1"), set("A", "2"), true},
		"one setting":          {client.Change{Idle: new(time.Hour)}, client.Change{Idle: new(time.Minute)}, true},
		"a correction":         {client.Change{Idle: new(time.Hour)}, client.Change{Idle: new(app.DefaultIdle)}, true},
		"two variables":        {set("A", "1"), set("B", "2"), false},
		"deploy and setting":   {deployOf("a"), set("A", "1"), false},
		"setting and deploy":   {set("A", "1"), deployOf("b"), false},
	} {
		h := newHistory(t)
		earlier, later := h.begin(c.earlier), h.begin(c.later)
		require.NoError(t, h.end(later), name)
		require.Equal(t, c.clash, h.end(earlier) != nil, name)

		h = newHistory(t)
		earlier, later = h.begin(c.earlier), h.begin(c.later)
		require.NoError(t, h.end(earlier), name)
		require.NoError(t, h.end(later), name)
	}
}

func TestARollbackGoesBackOnlyFromTheReleaseThatItSaw(t *testing.T) {
	for _, late := range []time.Duration{0, 5 * time.Second} {
		h := newHistory(t)
		first, second := h.begin(client.Change{Rollback: -1}), h.begin(client.Change{Rollback: -1})
		require.NoError(t, h.end(first))
		if h.releases[1].Created = h.now; late > 0 { // its read was held up until now
			second.Outset.Version, second.Outset.Late = 2, late
		}
		require.ErrorContains(t, h.end(second), "name the one to go back to")
		second.Rollback = 1
		require.NoError(t, h.end(second))
	}
	require.ErrorContains(t, askToWait(client.Change{Rollback: -1, Began: time.Now()}, stack.ErrDeploying), "name the one")
}

func TestTheLogOrdersDeploysWhateverTheClockSays(t *testing.T) {
	for _, jump := range []time.Duration{-time.Hour, time.Hour} {
		h := newHistory(t)
		slow := h.begin(deployOf("slow"))
		require.NoError(t, h.end(h.begin(client.Change{})))
		h.now = h.now.Add(jump)
		require.NoError(t, h.end(h.begin(deployOf("quick"))))
		h.now = h.now.Add(-jump)
		require.Error(t, h.end(slow), jump)

		last := h.begin(deployOf("last"))
		h.now = h.now.Add(2 * time.Hour)
		require.NoError(t, h.end(last), jump)
	}
}

func TestADeployKeepsAFolderThatWasPersistedSinceItLooked(t *testing.T) {
	h := newHistory(t)
	setting, deploy := h.begin(client.Change{Persist: &[]string{"/app/uploads"}}), h.begin(deployOf("b"))
	require.NoError(t, h.end(setting))
	deploy.Persist = &[]string{"/app/storage"}
	require.ErrorContains(t, h.end(deploy), "/app/uploads")
	deploy.Persist = &[]string{"/app/storage", "/app/uploads"}
	require.NoError(t, h.end(deploy))
}

func TestTimeUnderWayMakesNoChangeLater(t *testing.T) {
	seen := client.Outset{Version: 2, UnixMS: time.Now().Add(-time.Minute).UnixMilli(), Late: 5 * time.Second}
	var change client.Change
	require.NoError(t, readOrder(stackCall{Request: httptest.NewRequest("POST", "/?age=1s&outset="+seen.String(), nil)}, &change))
	require.Equal(t, seen.UnixMS-5000, change.Began.UnixMilli())
	for _, bad := range []string{"2", "2,3,-4", "a,b,c", "1,2,3,4"} {
		require.Error(t, readOrder(stackCall{Request: httptest.NewRequest("POST", "/?outset="+bad, nil)}, &change), bad)
	}
}
