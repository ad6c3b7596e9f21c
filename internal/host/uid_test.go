package host

import (
	"context"
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestStacksWhoseIDsHashAlikeRunAsDifferentUsers(t *testing.T) {
	t.Parallel()
	var ids []app.ID
	for seen := map[int]app.ID{}; ids == nil; {
		id := app.NewID("test")
		if other, found := seen[id.UID()]; found {
			ids = []app.ID{other, id}
		}
		seen[id.UID()] = id
	}
	h := newHost(t, Options{})
	var stacks []*testStack
	for _, id := range ids {
		s := newStack(t, h, "testdata/puppet")
		s.Kill()
		s.spec.ID = id
		s.spec.Volume = func(_ context.Context, part app.Part, uid int) (string, error) {
			return s.volume[part], exec.Command("chown", "-R", fmt.Sprint(uid), s.volume[part]).Run()
		}
		s.withDatabase().restart()
		stacks = append(stacks, s)
	}
	first, second := stacks[0], stacks[1]
	const uid = `process.getuid()`
	require.NotEqual(t, first.eval(uid), second.eval(uid))

	// Once it has the node to itself, the second wakes as its usual user, with what it had.
	usual := first.eval(uid)
	second.eval(`require("fs").writeFileSync("/tmp/private", global.kept = "kept", {mode: 0o600})`)
	first.Kill()
	second.sleep()
	require.Equal(t, usual, second.eval(uid))
	require.Equal(t, "kept kept app", second.eval(`[kept, require("fs").readFileSync("/tmp/private"), require("os").userInfo().username].join(" ")`))
}
