//go:build long

package faults

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppsThatFitADiskAreAllRestoredOntoIt(t *testing.T) {
	t.Parallel()
	c := archiveAndLose(t, "1000m", "50M", strings.Fields("a b c d e f g h")...)
	require.Equal(t, 8, strings.Count(c.Tidewell("restore-cluster"), "is back"))
}
