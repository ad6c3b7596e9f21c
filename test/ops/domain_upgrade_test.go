package ops

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func deploySayingWho(t *testing.T, c *harness.Cluster, names ...string) {
	const server = `require("http").createServer((_, response) => response.end(process.env.WHO)).listen(process.env.PORT)`
	for _, name := range names {
		c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": server}), "-e", "WHO="+name)
	}
}

// The last node to be upgraded moves a domain without telling its stack, whose own replicas are all upgraded.
func TestADomainMovesAtEveryStepOfAnUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1"), Nodes: 4})
	last := c.Nodes[3]
	c.Tidewell("drain", last.Name)
	from, to := "a", "b"
	deploySayingWho(t, c, from, to)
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

// The earlier node is retired while it is paused, so the others list domains, and no check meets it on its return.
func TestAnEarlierNodeThatReturnsCannotRemoveAListedDomain(t *testing.T) {
	t.Parallel()
	for role, nodes := range map[string]int{"as a voter": 3, "as a caller": 4} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1"), Nodes: nodes})
			c.Binary = harness.Binary(t, false)
			earlier := c.Nodes[nodes-1]
			upgrade := func(n *dev.Node) {
				n.Stop(c.Context())
				n.Argv[0] = c.Binary
				c.Restart(n)
			}
			othersListNone := func(what string, such func(client.Node) bool) {
				for _, n := range c.Others(earlier) {
					c.Eventually("no node is "+what, func() bool {
						listed, err := c.API(n).Nodes(c.Context(), client.NodeQuery{})
						return err == nil && !slices.ContainsFunc(listed, such)
					})
				}
			}
			for _, n := range c.Others(earlier) {
				upgrade(n)
			}
			deploySayingWho(t, c, "a", "b")
			earlier.Signal(syscall.SIGSTOP)
			defer earlier.Signal(syscall.SIGCONT)
			othersListNone("paused and up", func(n client.Node) bool { return n.Name == earlier.Name && n.State == "up" })
			if said, err := c.Command("drain", earlier.Name).CombinedOutput(); err != nil {
				require.Contains(t, string(said), "has no other node to go to")
			}
			othersListNone("of the earlier release", func(n client.Node) bool { return n.Level < int(format.Five) })
			hosts := aDomainForEachVoter()
			for _, host := range hosts {
				c.Tidewell("domains", "add", "a", host)
			}

			earlier.Signal(syscall.SIGCONT)
			for _, host := range hosts {
				c.Eventually("the shard refuses the removal", func() bool {
					err := c.API(earlier).RemoveDomain(c.Context(), "a", host)
					require.Error(t, err, "the app was not told")
					return strings.Contains(err.Error(), directory.ErrConflict.Error())
				})
			}
			allReach := func(want string, hosts ...string) {
				for _, host := range hosts {
					for _, n := range c.Nodes {
						require.Equal(t, want, c.GetPatiently(n, host, "/").Body, "%s through %s", host, n.Name)
					}
				}
			}
			move := func(through *dev.Node, host string) {
				c.Eventually("the domain is removed", func() bool { return c.API(through).RemoveDomain(c.Context(), "a", host) == nil })
				require.NoError(t, c.API(through).AddDomain(c.Context(), "b", host))
				allReach("b", host)
			}
			allReach("a", hosts...)
			move(c.Nodes[0], hosts[0])
			upgrade(earlier)
			move(earlier, hosts[1])
		})
	}
}

// aDomainForEachVoter returns three domains. If their shards have the same voters, each is asked first for one.
func aDomainForEachVoter() (hosts []string) {
	for i := 0; len(hosts) < 3; i++ {
		if host := fmt.Sprintf("shop%d.example", i); int(directory.ShardOfKey(route.DomainKey(host)))%3 == len(hosts) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
