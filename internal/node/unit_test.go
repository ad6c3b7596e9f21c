package node

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheUnitNeverGivesTheNodeUp(t *testing.T) {
	text, err := os.ReadFile("../../packaging/tidewell.service")
	require.NoError(t, err)
	unit, service, _ := strings.Cut(string(text), "[Service]")
	require.Contains(t, unit, "\nStartLimitIntervalSec=0\n", "systemd ignores it in any other section")
	require.Contains(t, service, "\nRestart=always\n")
}
