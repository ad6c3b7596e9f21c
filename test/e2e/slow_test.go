//go:build long

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAppThatNeverListensIsExplained(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	output := c.Refused("deploy", "deaf", harness.Folder(t, map[string]string{"Procfile": "web: echo waiting for nothing; sleep 1000"}))
	require.Contains(t, output, "waiting for nothing")
	require.Contains(t, output, "PORT")
}
