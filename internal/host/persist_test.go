package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/damage/damagetest"
)

// askWhileShort starts a part while the node has few descriptors. That may fail.
func (s *testStack) askWhileShort(part app.Part, left int) {
	defer damagetest.LeaveDescriptors(s.t, left)()
	ctx, cancel := context.WithTimeout(s.context(), 300*time.Millisecond)
	defer cancel()
	_ = s.Ensure(ctx, part)
}

func TestAShortageOfDescriptorsCostsNoImage(t *testing.T) {
	s := helloStack(t, Options{})
	s.visit()
	for i, left := range []int{0, 4, 8, 12, 16, 20, 26, 32, 40, 50, 65, 80} {
		s.sleep()
		s.askWhileShort(app.Web, left)
		require.Equal(t, visits{i + 2, i + 2, i + 2}, s.visit(), "with %d descriptors", left)
		s.requireOrigins(FromImage, FromImage, FromImage)
	}
}

func TestAShortageOfDescriptorsCostsNoSavedCache(t *testing.T) {
	s := puppetStack(t, Options{})
	s.spec.Renewing = func() bool { return true }
	s.restart()
	require.NoError(t, s.redis("SET", "key", "kept").Err())
	for _, left := range []int{0, 3, 6, 9, 12, 18} {
		require.True(t, s.sleep().Parts[app.Cache].DataOnly)
		s.askWhileShort(app.Cache, left)
		require.Equal(t, "kept", s.redis("GET", "key").Val(), "with %d descriptors", left)
	}
}
