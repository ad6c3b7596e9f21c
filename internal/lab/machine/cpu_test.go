package machine

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeterCountsAProcessThatIsGone(t *testing.T) {
	meter, err := NewMeter()
	require.NoError(t, err)
	before, err := meter.Read()
	require.NoError(t, err)
	work := exec.Command("sh", "-c", "i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done")
	require.NoError(t, work.Run())
	after, err := meter.Read()
	require.NoError(t, err)
	require.Greater(t, after-before, work.ProcessState.UserTime()/2)
	require.NoError(t, meter.Close())
}

func TestMeterRemovesTheCgroupsThatKilledNodesLeave(t *testing.T) {
	meter, err := NewMeter()
	require.NoError(t, err)
	if meter.v1 {
		require.NoError(t, os.MkdirAll(filepath.Join(meter.dir, "node", "stack"), 0o755))
		t.Cleanup(func() { require.NoDirExists(t, meter.dir) })
	}
	require.NoError(t, meter.Close())
}
