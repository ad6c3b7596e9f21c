package host

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySessionsThatAreBothOldAndSurplusAreRemoved(t *testing.T) {
	t.Parallel()
	const total = keptSessions + 10
	for fresh, kept := range map[int]int{0: keptSessions, keptSessions + 5: keptSessions + 5} {
		temp, err := os.OpenRoot(t.TempDir())
		require.NoError(t, err)
		defer temp.Close()
		name := func(i int) string { return fmt.Sprintf("sess_%026d", i) }
		for i := range total {
			require.NoError(t, temp.WriteFile(name(i), nil, 0o600))
			if used := time.Now().Add(-sessionLifetime - time.Duration(i)*time.Hour); i >= fresh {
				require.NoError(t, temp.Chtimes(name(i), used, used))
			}
		}
		require.NoError(t, removeOldSessions(temp))
		for i := range total {
			_, err := temp.Stat(name(i))
			require.Equal(t, i < kept, err == nil, i)
		}
	}
}
