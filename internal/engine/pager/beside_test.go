package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
)

// A copy that has found a page pending must land before the page's discard, or a fork, is read.
func TestWhatIsCopiedInBesideDiscardsAndForksNeverComesBack(t *testing.T) {
	t.Parallel()
	program := compile(t, "beside")
	for _, call := range []string{"madvise", "mmap"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			s := boot(t, program, call)
			s.Sleep()
			for round := range 8 {
				require.NoError(t, wakeWith(t, s.Part, func(*capture.RestoreOptions) {}))
				if round%2 == 1 {
					s.Pager.StreamRest()
				}
				require.Equal(t, "ok", s.Ask("go"), "round %d", round)
				s.Kill() // the next wake is of the same image
			}
		})
	}
}
