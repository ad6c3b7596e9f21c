package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStackIsIdleOnlyWithoutVisitsAndWorkers(t *testing.T) {
	t.Parallel()
	s, withWorker := puppetStack(t, Options{}), workerStack(t)
	s.eval("1")
	eventually(t, "it is idle", s.isIdle)
	done := s.AttendNoise()
	require.False(t, s.isIdle())
	done()
	eventually(t, "it is idle again", s.isIdle)
	require.False(t, withWorker.isIdle())
}
