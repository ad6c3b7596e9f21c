package e2e

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestFullDatabaseComesBackWithALargerLimit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	dir := siteFolder(t, nil)
	c.Deploy("site", dir, "--disk", "128M")
	c.SQL("site", "CREATE TABLE t (body text); ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
	const rowsEach = 1000
	acknowledged := 0
	for c.Command("psql", "site", "-c", "INSERT INTO t SELECT repeat('x', 3200) FROM generate_series(1, "+strconv.Itoa(rowsEach)+")").Run() == nil {
		acknowledged += rowsEach
		require.Less(t, acknowledged, 100*rowsEach, "the limit does not hold")
	}
	c.Eventually("PostgreSQL has given up", func() bool { return c.Status("site").Details["db"].Note != "" })

	c.Deploy("site", dir, "--disk", "1G")
	rows, err := strconv.Atoi(c.SQL("site", "SELECT count(*) FROM t"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, rows, acknowledged)
}
