//go:build long

package ops

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestARestoreInPlaceGivesTokensTheirOwnAppsAndNoOthers(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 1})
	n, site, tokens := c.Nodes[0], harness.Folder(t, map[string]string{"index.html": "hello"}), map[string]string{}
	deployAs := func(token, name string) {
		if tokens[token] == "" {
			tokens[token] = c.Tidewell("tokens", "create", token, "--app", name)
		}
		deploy := c.Command("deploy", name, site)
		deploy.Env = append(deploy.Env, "TIDEWELL_TOKEN="+tokens[token])
		out, err := deploy.CombinedOutput()
		require.NoError(t, err, string(out))
	}
	deployAs("former", "blog")
	c.Tidewell("destroy", "blog", "--yes")
	c.Tidewell("tokens", "create", "replaced", "--app", "blog")
	deployAs("surviving", "blog")
	c.Tidewell("destroy", "blog", "--yes") // so the name's next tenure is not this token's, as after a shard's recovery
	n.Stop(c.Context())
	require.NoError(t, exec.Command("cp", "-a", n.Dir, n.Dir+".old").Run())
	c.Restart(n)

	deployAs("surviving", "blog")
	deployAs("lost", "wiki")
	awaitArchived(c, "blog")
	awaitArchived(c, "wiki")
	n.Stop(c.Context()) // which saves the roster
	require.NoError(t, os.RemoveAll(n.Dir))
	require.NoError(t, os.Rename(n.Dir+".old", n.Dir))
	c.Restart(n)
	c.Eventually("the roster has the loss", func() bool { return strings.Contains(c.Tidewell("restore-cluster", "--list"), "lost") })
	c.Deploy("wiki", site)
	awaitArchived(c, "wiki")
	n.Stop(c.Context())
	c.Restart(n)

	c.Tidewell("tokens", "revoke", "replaced")
	tokens["replaced"] = c.Tidewell("tokens", "create", "replaced", "--app", "other")
	lineages, err := os.ReadDir(archive)
	require.NoError(t, err)
	c.Tidewell("restore-cluster", "--lineage", lineages[0].Name())
	use := func(token, name string) error {
		limited := client.New(n.API, tokens[token])
		defer limited.Close()
		_, err := limited.Status(c.Context(), name)
		return err
	}
	assert.NoError(t, use("surviving", "blog"))
	assert.ErrorContains(t, use("former", "blog"), "does not allow")
	assert.ErrorContains(t, use("replaced", "blog"), "does not allow")
	assert.ErrorContains(t, use("lost", "wiki"), "does not allow")
}
