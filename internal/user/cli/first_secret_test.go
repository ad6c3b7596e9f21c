package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/detect"
)

func TestASecretThatWasMadeForANewAppReplacesNoOtherDeploys(t *testing.T) {
	isFirst := func(current app.Release, given map[string]string) bool {
		change := client.Change{FileEnv: map[string]string{}, SetEnv: given}
		addSecret(detect.App{Secret: "KEY"}, current, &change)
		return change.IsFirst
	}
	require.True(t, isFirst(app.Release{}, nil))
	require.False(t, isFirst(app.Release{}, map[string]string{"KEY": "mine"}))
	require.False(t, isFirst(app.Release{Version: 1}, nil))
}
