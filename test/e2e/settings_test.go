package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestSettings(t *testing.T) {
	runTogether(t, map[string]scenario{
		"folders": aFolderBecomesWritableWithNoBuild,
		"bounded": settingsKeepToRolesAndCeilings,
	})
}

func aFolderBecomesWritableWithNoBuild(t *testing.T, c *harness.Cluster, name string) {
	folder := siteFolder(t, map[string]string{"library": strings.Repeat("library ", 1<<18), "tidewell.toml": "memory = \"1G\"\nbuild = \"date +%N >built\""})
	c.Deploy(name, folder)
	const describe = "cd /app; cat built; stat -c '%n %Y %s' library site.js"
	files := inData(c, name, describe)

	c.Tidewell("settings", name, "idle=1h", "memory=512M", "persist=var/uploads", "scratch=cache")
	require.Equal(t, files, inData(c, name, describe))
	inData(c, name, "cd /app; printf mine >var/uploads/photo && touch cache/page && ! touch var/other")
	shown := c.Tidewell("settings", name)
	for _, line := range []string{`idle = "1h"`, `memory = "512M"`, `persist = ["/app/var/uploads"]`, `scratch = ["/app/cache"]`} {
		require.Contains(t, shown, line)
	}
	require.Contains(t, c.Refused("settings", name, "idle=2h", "persist=site.js/below"), "a file or a link")
	require.Equal(t, shown, c.Tidewell("settings", name))

	c.Tidewell("move", name, c.Others(c.Owner(name))[0].Name)
	c.Tidewell("fork", name, name+"-copy")
	require.Equal(t, shown, c.Tidewell("settings", name+"-copy"))
	require.Equal(t, "mine", inData(c, name+"-copy", "cat /app/var/uploads/photo"))

	require.Contains(t, deployOutput(t, c, name, folder), `Changing memory from "512M" to "1G".`)
	require.Equal(t, strings.Replace(shown, "512M", "1G", 1), c.Tidewell("settings", name))
	c.Tidewell("rollback", name, "v1")
	require.Contains(t, c.Tidewell("settings", name), `idle = "5m"`)
	c.Tidewell("settings", name, "persist=var/uploads")
	require.Equal(t, "mine", inData(c, name, "cat /app/var/uploads/photo"))
}

func settingsKeepToRolesAndCeilings(t *testing.T, c *harness.Cluster, name string) {
	c.Tidewell("accounts", "create", name, "--max-idle", "1h")
	deployer := c.As(c.Tidewell("tokens", "create", "ci", "--account", name, "--role", "deploy"))
	reader := c.As(c.Tidewell("tokens", "create", "viewer", "--account", name, "--role", "read"))
	deployer.Deploy(name, siteFolder(t, nil))

	deployer.Tidewell("settings", name, "idle=30m", "persist=uploads")
	require.Contains(t, c.Tidewell("audit", "--app", name), "idle_ns,persist")
	require.Contains(t, deployer.Refused("settings", name, "idle=2h"), "ceiling")
	require.Contains(t, reader.Refused("settings", name, "idle=1m"), "role")
	c.Tidewell("suspend", name)
	require.Contains(t, deployer.Refused("settings", name, "idle=1m"), "suspended")
	require.Contains(t, deployer.Tidewell("settings", name), `idle = "30m"`)
}
