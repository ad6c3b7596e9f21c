package urgent

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFavourEndsAndPassesToNoChild(t *testing.T) {
	nice := func() int32 {
		attr, err := unix.SchedGetAttr(os.Getpid(), 0)
		require.NoError(t, err)
		return attr.Nice
	}
	if os.Geteuid() != 0 || nice() != 0 {
		t.Skip("it needs root, and no nice value")
	}
	require.True(t, Favour(time.Hour))
	require.EqualValues(t, favouredNice, nice())
	child, err := exec.Command("nice").Output()
	require.NoError(t, err)
	require.Equal(t, "0\n", string(child))

	require.False(t, Favour(0))
	require.Eventually(t, func() bool { return nice() == 0 }, time.Minute, time.Millisecond)
}
