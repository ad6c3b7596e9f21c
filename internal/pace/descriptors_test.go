package pace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/damage/damagetest"
)

func TestAWakeIsRefusedWhileDescriptorsAreShort(t *testing.T) {
	damagetest.LeaveDescriptors(t, 0)
	require.ErrorIs(t, new(Scheduler).AdmitWake(t.Context(), "shop"), ErrBusy)
}
