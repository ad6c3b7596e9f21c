package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/damage/damagetest"
)

func TestACheckpointWaitsForDescriptors(t *testing.T) {
	for _, m := range []*Machine{openMachine(t, t.TempDir()), machineWithWrites(t)} {
		time.AfterFunc(50*time.Millisecond, damagetest.LeaveDescriptors(t, 0))
		require.NoError(t, m.Checkpoint())
	}
}
