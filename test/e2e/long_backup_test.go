//go:build long

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestBackupOfALargeRow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("large", siteFolder(t, nil))
	c.SQL("large", "CREATE TABLE files AS SELECT convert_to(repeat(repeat('0123456789', 100), 360000), 'UTF8') AS body")
	c.Tidewell("restore", "large", backUp(t, c, "large"), "--yes")
	require.Equal(t, "360000000", c.SQL("large", "SELECT length(body) FROM files"))
}
