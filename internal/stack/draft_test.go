package stack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundsGoOnOnlyWhileTheyShrink(t *testing.T) {
	const mb = 1 << 20
	require.False(t, isWorthARound(0, 30*mb, 50*time.Millisecond), "little changes in a quick round")
	require.True(t, isWorthARound(0, mb, 5*time.Second), "the standby may have lacked the last image")
	require.True(t, isWorthARound(1000*mb, 200*mb, time.Second))
	require.False(t, isWorthARound(200*mb, 180*mb, time.Second), "the program keeps up")
	require.False(t, isWorthARound(200*mb, 2*mb, time.Second))
}
