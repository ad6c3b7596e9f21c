package verb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack"
)

func TestAnUndecidedVerbDoesNotPassForOneThatMayBeRepeated(t *testing.T) {
	for _, cause := range []error{stack.ErrUnknown, &stack.Elsewhere{}} {
		require.NotErrorIs(t, undecided(cause), cause)
		require.ErrorIs(t, undecided(cause), errUndecided)
	}
}
