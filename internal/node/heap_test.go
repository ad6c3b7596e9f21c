package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageGoesBackUnlessWakesOrLoadWouldPayForIt(t *testing.T) {
	const mb = 1 << 20
	require.True(t, trimDue(3*mb, 0, false), "what a start leaves behind")
	require.True(t, trimDue(90*mb, 20*mb, false), "only chores")
	require.False(t, trimDue(90*mb, 20*mb, true), "stacks are waking")
	require.False(t, trimDue(900*mb, 200*mb, false), "busy")
	require.False(t, trimDue(mb/2, mb/8, false), "nothing to gain")
}
