package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestSmallThingsThatUsersExpect(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	folder := harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 -m http.server $PORT"})
	c.Deploy("shop", folder, "-e", "A=1")
	t.Run("PHP has its folder for sessions", func(t *testing.T) {
		assert.NoError(t, c.Command("run", "shop", "--", "touch", "/var/lib/php/sessions/one").Run())
		c := c.With(t)
		c.Deploy("php", harness.Folder(t, map[string]string{"Procfile": "web: cd /var/lib/php/sessions && " +
			"touch -d 2020-01-01 sess_own $(seq -f sess_%026g 1) && touch -d 2021-01-01 $(seq -f sess_%026g 2 1001) && exec /usr/bin/python3 -m http.server $PORT"}))
		c.Sleep("php")
		status := func(name string) int { return c.GetPatiently(c.Live(), "php", "/sess_"+name).Status }
		assert.Equal(t, http.StatusNotFound, status(fmt.Sprintf("%026d", 1)))
		assert.Equal(t, http.StatusOK, status(fmt.Sprintf("%026d", 2)))
		assert.Equal(t, http.StatusOK, status("own"))
	})
	t.Run("the backup of a full /data restores", func(t *testing.T) {
		c, backup := c.With(t), harness.TempDir(t)+"/backup"
		c.Deploy("full", folder, "--disk", "128M")
		c.Tidewell("run", "full", "--", "sh", "-c", "cd /data; yes >large; while yes | head -c 4096 >$((n += 1)); do :; done; sync")
		c.Tidewell("backup", "full", backup)
		c.Tidewell("restore", "full", backup, "--yes")
	})
	t.Run("psql reaches the app whatever PGHOSTADDR says", func(t *testing.T) {
		cmd := c.Command("psql", "shop", "--", "-c", "SELECT")
		cmd.Env = append(cmd.Env, "PGHOSTADDR=nowhere")
		assert.NoError(t, cmd.Run())
	})
	t.Run("a folder's name need not be UTF-8", func(t *testing.T) {
		c := c.With(t)
		c.Deploy("latin", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 -m http.server $PORT", "caf\xe9/menu": "tea"}), "--build", "true")
		assert.Equal(t, "tea", c.Tidewell("run", "latin", "--", "sh", "-c", "cat caf*/menu"))
	})
	t.Run("output that cannot be saved fails its verb", func(t *testing.T) {
		full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer full.Close()
		for _, verb := range []string{"env list shop", "logs shop", "logs shop --json", "tokens create ci --metrics"} {
			cmd, said := c.Command(strings.Fields(verb)...), &strings.Builder{}
			cmd.Stdout, cmd.Stderr = full, said
			assert.Error(t, cmd.Run(), verb)
			assert.Contains(t, said.String(), "no space left", verb)
		}
	})
}
