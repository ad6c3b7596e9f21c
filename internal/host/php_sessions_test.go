package host

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/known"
)

// sweepOf has a letter for each session, the latest first: e is empty, d has data, f is fresh and o is open. It returns those that stay.
func sweepOf(t *testing.T, sessions string, emptyKept, most int) (left string) {
	temp, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer temp.Close()
	name := func(i int) string { return fmt.Sprintf("sess_%026d", i) }
	for i, kind := range sessions {
		file, err := temp.Create(name(i))
		require.NoError(t, err)
		defer file.Close()
		switch kind {
		case 'f':
			continue
		case 'd':
			require.NoError(t, file.Truncate(1))
		case 'o':
			require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
		}
		used := time.Now().Add(-time.Duration(i+1) * time.Hour)
		require.NoError(t, temp.Chtimes(name(i), used, used))
	}
	require.NoError(t, removeOldSessions(temp, emptyKept, most))
	for i, kind := range sessions {
		if _, err := temp.Stat(name(i)); err != nil {
			kind = '-'
		}
		left += string(kind)
	}
	return left
}

func TestOnlySessionsThatAreBothOldAndSurplusAreRemoved(t *testing.T) {
	require.Equal(t, "ee-d-d", sweepOf(t, "eeeded", 2, 4))
	require.Equal(t, "fffff-", sweepOf(t, "fffffe", 2, 4))
	require.Equal(t, "dddd-o", sweepOf(t, "dddddo", 2, 4))
	left := sweepOf(t, "ddd", 2, 4)
	known.Bug(t, "php-sessions-pile-up", func(t known.T) { require.Equal(t, "---", left) })
}
