package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestABackupOutlivesTheKeyThatADeployMade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	project := harness.Folder(t, map[string]string{
		"Procfile": `web: node -e 'require("http").createServer((q, r) => r.end()).listen(process.env.PORT)'`,
		"app.json": `{"env": {"ENCRYPTION_KEY": {"generator": "secret"}}}`,
	})
	c.Tidewell("deploy", "notes", project)
	variables, backup := c.Tidewell("env", "list", "notes"), backUp(t, c, "notes")
	c.Tidewell("destroy", "notes", "--yes")
	c.Tidewell("deploy", "notes", project)
	require.Contains(t, c.Refused("restore", "notes", backup, "--yes"), "another ENCRYPTION_KEY")

	text, err := os.ReadFile(filepath.Join(backup, "variables.json"))
	require.NoError(t, err)
	var saved map[string]string
	require.NoError(t, json.Unmarshal(text, &saved))
	c.Tidewell("env", "set", "notes", "ENCRYPTION_KEY="+saved["ENCRYPTION_KEY"])
	c.Tidewell("restore", "notes", backup, "--yes")
	require.Equal(t, variables, c.Tidewell("env", "list", "notes"))
}
