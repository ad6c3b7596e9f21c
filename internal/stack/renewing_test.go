package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnExpectedRebootIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(Manager)
		for _, forget := range []func(){m.ForgetReboot, func() { time.Sleep(2 * time.Hour) }} {
			m.ExpectReboot(false)
			time.Sleep(23 * time.Hour)
			require.True(t, m.ExpectsReboot() && m.keepsImagesForReboot())
			forget()
			require.False(t, m.ExpectsReboot() || m.keepsImagesForReboot())
		}
	})
}
