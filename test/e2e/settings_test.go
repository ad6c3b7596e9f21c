package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/client"
	"tidewell/test/harness"
)

func TestSettings(t *testing.T) {
	runTogether(t, map[string]scenario{
		"folders": aFolderBecomesWritableWithNoBuild,
		"refers":  aVariableFollowsTheDatabase,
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

func aVariableFollowsTheDatabase(t *testing.T, c *harness.Cluster, name string) {
	const typed = "${DATABASE_URL}"
	folder := siteFolder(t, map[string]string{"tidewell.toml": "[env]\nCACHE = '${REDIS_URL}/2'", ".env": "FILE=" + typed})
	c.Deploy(name, folder, "-e", "POSTGRES_URL="+typed, "-e", "PASSWORD=pa$$${HOME}$DATABASE_URL")
	require.Equal(t, "1", inData(c, name, `psql "$POSTGRES_URL" -Atc 'select 1'`))

	// As every client of an earlier release stores it.
	_, err := c.API(c.Live()).Deploy(c.Context(), name, client.Change{SetEnv: map[string]string{"EARLIER": typed}}, nil)
	require.NoError(t, err)
	c.Deploy(name, folder, "-e", "EARLIER="+typed, "-e", "DATABASE_URL="+typed+"&application_name=mine")
	c.Tidewell("rollback", name, "v1", "--keep-env")
	c.Tidewell("env", "set", name, "REDIS_URL=redis://127.0.0.1:1")

	env := getPage(t, c, c.Live(), name).Env
	require.Contains(t, env["DATABASE_URL"], "sslmode=disable&application_name=mine")
	for key, want := range map[string]string{
		"POSTGRES_URL": env["DATABASE_URL"], "CACHE": "redis://127.0.0.1:1/2", "PASSWORD": "pa$$${HOME}$DATABASE_URL", "FILE": typed, "EARLIER": typed,
	} {
		require.Equal(t, want, env[key], key)
	}
	require.NotContains(t, c.Tidewell("releases", name, "--json"), "application_name")
}
