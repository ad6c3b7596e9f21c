//go:build long

package capture_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

// Linux cannot exchange a mask in one step, so a choice between the node's two calls is still lost.
func TestFreezesAllButNeverUndoAThreadsChoiceOfProcessors(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "restless", "pin")
	var undone int
	for range 10_000 {
		part.Freeze().Thaw()
		_, err := fmt.Sscanf(part.Ask(""), "%d wrong", &undone)
		require.NoError(t, err)
	}
	require.Less(t, undone, 10)
	known.Race(t, "freeze-leaves-traces", func(t known.T) { require.Zero(t, undone) })
}
