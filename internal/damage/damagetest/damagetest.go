// Package damagetest makes real shortages for tests.
package damagetest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// LeaveDescriptors lets the whole process open only so many more, until end is called. The test must not be parallel.
func LeaveDescriptors(t testing.TB, count int) (end func()) {
	var usual unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &usual))
	low := unix.Rlimit{Max: usual.Max}
	for ; count > 0; low.Cur++ {
		if _, err := unix.FcntlInt(uintptr(low.Cur), unix.F_GETFD, 0); err != nil {
			count--
		}
	}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &low))
	end = func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &usual)) }
	t.Cleanup(end)
	return end
}
