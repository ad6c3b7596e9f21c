package faults

import (
	"strings"
	"testing"

	"tidewell/test/harness"
)

// This table is loaded with no WAL, so PostgreSQL itself would see no need.
func TestACheckpointFollowsWorkThatLogsLittle(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("loaded", harness.Folder(t, map[string]string{"Procfile": "web: python3 -m http.server $PORT\n"}))
	before := strings.TrimSpace(c.SQL("loaded", "SELECT pg_current_wal_insert_lsn()"))
	c.SQL("loaded", "CREATE TABLE bulk AS SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 20000) id")
	c.Eventually("a checkpoint has followed", func() bool {
		return strings.TrimSpace(c.SQL("loaded", "SELECT redo_lsn > '"+before+"' FROM pg_control_checkpoint()")) == "t"
	})
}
