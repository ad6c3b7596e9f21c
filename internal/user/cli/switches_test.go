package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestAnAppsOwnDebugSwitchNeedsItsOwnersWord(t *testing.T) {
	dotenv := map[string]string{
		"SHOP_DEBUG": "true", "DEV_MODE": "1", "DEBUG_TOOLBAR": "${DEBUG:-1}", "ASPNETCORE_ENVIRONMENT": "Development",
		"DEBUG_PORT": "9229", "DEVICE": "1", "STRIPE_MODE": "live", "NODE_ENV": "development",
	}
	undecided := takeDebugFlags(dotenv, nil)
	require.Equal(t, []string{"ASPNETCORE_ENVIRONMENT", "DEBUG_TOOLBAR", "DEV_MODE", "SHOP_DEBUG"}, undecided)
	require.Len(t, dotenv, 4)
	current := app.Release{Env: map[string]string{"ASPNETCORE_ENVIRONMENT": "Development"}, EnvFromFile: map[string]bool{"ASPNETCORE_ENVIRONMENT": true}}
	require.Error(t, checkDebugFlags(undecided[:1], current))
	current.EnvFromFile["ASPNETCORE_ENVIRONMENT"] = false
	require.NoError(t, checkDebugFlags(undecided[:1], current))
	current = app.Release{Env: map[string]string{"PAYMENT_MODE": "live"}, EnvFromFile: map[string]bool{"PAYMENT_MODE": true}}
	require.Error(t, checkDebugFlags([]string{"PAYMENT_MODE"}, current), "the file's change must not be dropped")
}

func TestASwitchIsOnWheneverItsReaderTakesItSo(t *testing.T) {
	for _, value := range []string{"${DEBUG:-1}", "$DEBUG", "2", "off"} {
		off := turnOffDevelopment(map[string]string{"FLASK_DEBUG": value, "PYTHONDEVMODE": "0", "NODE_ENV": "${MODE:-development}"}, nil, ".env")
		require.Equal(t, map[string]string{"FLASK_DEBUG": "0", "PYTHONDEVMODE": "", "NODE_ENV": "production"}, off, value)
	}
	require.Empty(t, turnOffDevelopment(map[string]string{"FLASK_DEBUG": "False"}, nil, ".env"))
}
