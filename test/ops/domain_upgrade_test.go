package ops

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// The last node to be upgraded moves a domain without telling its stack, whose own replicas are all upgraded.
func TestADomainMovesAtEveryStepOfAnUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1"), Nodes: 4})
	const server = `require("http").createServer((_, response) => response.end(process.env.WHO)).listen(process.env.PORT)`
	last := c.Nodes[3]
	c.Tidewell("drain", last.Name)
	from, to := "a", "b"
	for _, name := range []string{from, to} {
		c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": server}), "-e", "WHO="+name)
	}
	c.Tidewell("domains", "add", from, "shop.example")
	for _, upgraded := range c.Nodes {
		upgraded.Stop(c.Context())
		upgraded.Argv[0] = harness.Binary(t, false)
		c.Restart(upgraded)
		for _, api := range []int{0, 3} {
			c.Eventually("the domain is removed", func() bool { return c.API(c.Nodes[api]).RemoveDomain(c.Context(), from, "shop.example") == nil })
			require.NoError(t, c.API(c.Nodes[api]).AddDomain(c.Context(), to, "shop.example"))
			for _, n := range c.Nodes {
				reply := c.GetPatiently(n, "shop.example", "/")
				require.Equal(t, http.StatusOK, reply.Status)
				require.Equal(t, to, reply.Body, "through %s, after the upgrade of %s", n.Name, upgraded.Name)
			}
			from, to = to, from
		}
	}
}
