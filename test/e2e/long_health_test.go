//go:build long

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAReleaseThatNeverPassesItsHealthPathReplacesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	deployMoody(t, c, "moody", "-e", "VERSION=1")
	require.Contains(t, c.Refused("env", "set", "moody", "VERSION=2", "FAILED_CHECKS=1e9"), "GET /health was answered with 500")
	require.Equal(t, "1", getMood(t, c, "moody").Version)
}
