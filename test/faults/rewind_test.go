package faults

import (
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestAFaultInARewindTakesAllBackOrNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	stored := func() (got view) {
		c.GetPatiently(c.Live(), a.name, "/read").JSON(t, &got)
		return view{Label: got.Label, Rows: got.Rows, Lines: got.Lines}
	}
	then := stored()
	point, err := c.API(c.Live()).Mark(c.Context(), a.name, "then")
	require.NoError(t, err)

	for _, test := range []struct {
		step, action string
		rewinds      bool
	}{{"rewind.marked", "kill", false}, {"sleep.sealing", "stop", false}, {"rewind.applied.app", "kill", true}} {
		c.Tidewell("env", "set", a.name, "LABEL="+test.step)
		a.write(c.Live())
		want, home := stored(), a.owner()
		if test.rewinds {
			want = then
		}
		trap, api, ctx := c.Arm(home, test.step, test.action), c.API(home), c.Context()
		result := inBackground(func() error {
			_, err := api.Rewind(ctx, a.name, client.Rewind{To: point.ID}, io.Discard)
			return err
		})
		trap.Await()
		c.Eventually("the home is out", func() bool { return c.Live() != home })
		require.Equal(t, want, stored(), test.step)
		if home.Signal(syscall.SIGCONT); test.action == "kill" {
			c.Restart(home)
		}
		require.Error(t, result(), test.step)
		require.Equal(t, want, stored(), test.step)
	}
}

func TestAPointOutlastsAKillInItsMarkAndReachesARebuiltReplicaWithItsRelease(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, wiped := c.Nodes[0], c.Nodes[2]
	a := deployTenant(t, c, "tally", home)
	then := a.read(home)
	c.Arm(home, "point.applied.app", "kill")
	c.Refused("mark", a.name, "then")
	c.Restart(home)
	a.write(home)
	for i := range 10 { // so that only the point names the first release
		c.Deploy(a.name, harness.Folder(t, map[string]string{"Procfile": fmt.Sprint("web: sleep ", i)}), "--no-start")
	}
	wiped.Kill()
	require.NoError(t, os.RemoveAll(wiped.Dir))
	c.Restart(wiped)
	a.awaitRest(c.Nodes...)
	a.awaitVoters(c.Nodes...)
	c.Tidewell("move", a.name, wiped.Name)

	undo := strings.Fields(c.Tidewell("rewind", a.name, "--to", "then", "--yes"))
	require.Equal(t, wiped, a.owner())
	var got view
	c.GetPatiently(wiped, a.name, "/read").JSON(t, &got)
	require.Equal(t, view{Boot: got.Boot, Label: "first", Rows: then.Rows, Lines: then.Lines}, got)
	history, err := c.API(wiped).History(c.Context(), a.name)
	require.NoError(t, err)
	before := history.Points[len(history.Points)-2]
	require.Equal(t, []any{app.BeforeRewind, undo[len(undo)-1]}, []any{before.Cause, fmt.Sprint(before.ID)})
}
