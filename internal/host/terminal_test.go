package host

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATerminalsLastOutputIsTakenWholeWhileItIsStillOpen(t *testing.T) {
	own, tenants, err := openTerminal(1000)
	require.NoError(t, err)
	defer own.Close()
	defer tenants.Close()
	last := strings.Repeat("x", 6000) // more than the line discipline holds
	_, err = tenants.WriteString(last)
	require.NoError(t, err)
	require.Len(t, takeUnshown(own), len(last))
}
