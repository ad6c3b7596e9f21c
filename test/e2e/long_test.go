//go:build long

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestBackupOfMoreRelationsThanLocks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("many", siteFolder(t, nil))
	var script strings.Builder
	script.WriteString("SET synchronous_commit = off;\n")
	for i := range 16000 {
		fmt.Fprintf(&script, "CREATE TABLE t%d ();\n", i)
	}
	output, exit := through(c, 0, script.String(), "psql", "many", "-Xq")
	require.Zero(t, exit, output)
	c.Tidewell("restore", "many", backUp(t, c, "many"), "--yes")
	require.Equal(t, "16000", c.SQL("many", "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"))
}
