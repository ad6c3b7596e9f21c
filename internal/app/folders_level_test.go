package app

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/format"
)

func TestEarlierReplicasGetNoPersistedFolderInTmp(t *testing.T) {
	for folder, want := range map[string]error{"/tmp/store": format.ErrTooLow, "/var/store": nil} {
		_, err := format.Fit([]*Release{{OwnRoot: true, Persist: []string{folder}}}, format.Five)
		require.ErrorIs(t, err, want)
	}
}
