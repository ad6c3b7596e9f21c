package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestADomainIsNotListedBeforeItIsTheApps(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry := c.Nodes[0]
	a, api := deployTenant(t, c, "tally", entry), c.API(entry)
	listed := func() []string {
		hosts, err := api.Domains(c.Context(), a.name)
		require.NoError(t, err)
		return hosts
	}
	trap := c.Arm(entry, "domain.listed", "wait")
	added := inBackground(func() error { return api.AddDomain(c.Context(), a.name, "shop.example") })
	trap.Await()
	require.Empty(t, listed(), "the add may yet fail")
	trap.Release()
	require.NoError(t, added())
	require.Equal(t, []string{"shop.example"}, listed())
}

func deployNamed(t *testing.T, c *harness.Cluster, names ...string) {
	const server = `require("http").createServer((_, response) => response.end(process.env.WHO)).listen(process.env.PORT)`
	for _, name := range names {
		c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": server}), "-e", "WHO="+name)
	}
}

// shardApartFrom returns a shard that has come to rest, and two nodes whose loss takes its quorum and not the app's.
func shardApartFrom(t *testing.T, c *harness.Cluster, name string) (shard directory.Shard, victims []*dev.Node) {
	ring, err := c.API(c.Live()).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	slices.SortFunc(ring, func(a, b client.Node) int { return strings.Compare(a.ID, b.ID) })
	c.Eventually("a shard rests on other nodes than the app", func() bool {
		status := c.Status(name)
		for shard = range directory.Shards {
			first, _ := slices.BinarySearchFunc(ring, member.Point("shard", uint64(shard)).String(), func(n client.Node, point string) int { return strings.Compare(n.ID, point) })
			var apart, shared []*dev.Node
			atRest := true
			for i := range ring {
				n, belongs := c.Node(ring[(first+i)%len(ring)].Name), i < 3
				_, err := os.Stat(filepath.Join(n.Dir, "groups", string(shard.Group())))
				if atRest = atRest && belongs == (err == nil); belongs && !slices.Contains(status.Replicas, n.Name) {
					apart = append(apart, n)
				} else if belongs && n.Name != status.Owner {
					shared = append(shared, n)
				}
			}
			if atRest && len(apart) > 0 {
				victims = append(apart, shared...)[:2]
				return true
			}
		}
		return false
	})
	return shard, victims
}

func domainIn(shard directory.Shard, stem string) string {
	for i := 0; ; i++ {
		if host := fmt.Sprintf("%s%d.example", stem, i); directory.ShardOfKey(route.DomainKey(host)) == shard {
			return host
		}
	}
}

func TestWithoutAShardsQuorumDomainsAnswerAndMovedOnesDoNotGoBack(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Nodes: 5})
	deployNamed(t, c, "old")
	c.Deploy("new", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "site"}), "--node", c.Owner("old").Name)
	shard, victims := shardApartFrom(t, c, "old")
	kept, moved, dropped := domainIn(shard, "kept"), domainIn(shard, "moved"), domainIn(shard, "dropped")
	c.Tidewell("domains", "add", "site", dropped)
	c.Tidewell("domains", "add", "old", kept)
	c.Tidewell("domains", "add", "old", moved)
	left := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *dev.Node) bool { return slices.Contains(victims, n) })
	for _, n := range left {
		require.Equal(t, "old", c.GetPatiently(n, moved, "/").Body)
		require.Equal(t, "site", c.GetPatiently(n, dropped, "/").Body)
	}
	c.Tidewell("domains", "remove", "site", dropped)

	// The app lists the domain again in the midst of its removal.
	trap := c.Arm(left[0], "domain.given-up", "wait")
	api, ctx := c.API(left[0]), c.Context()
	removed := inBackground(func() error {
		for { // the shards are still spreading, and on a busy disk one can be away for longer than a call waits
			err := api.RemoveDomain(ctx, "old", moved)
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusServiceUnavailable {
				return err
			}
		}
	})
	trap.Await()
	noting := c.Arm(c.Owner("old"), "domain.noting", "wait")
	c.Eventually("a request has the app list it", func() bool { return c.GetPatiently(left[1], moved, "/").Body == "old" && noting.Fired() })
	noting.Release()
	trap.Release()
	require.NoError(t, removed())
	c.Tidewell("domains", "add", "new", moved)
	c.Sleep("old")
	c.Tidewell("domains", "add", "old", kept)
	require.Equal(t, app.Asleep, c.Status("old").State)

	for _, n := range victims {
		n.Kill()
	}
	ctx = c.Context() // the removal may have used up the last
	var strays []func() harness.Reply
	for _, n := range left {
		require.Equal(t, "old", c.GetPatiently(n, kept, "/").Body, "through %s, which is new to the domain", n.Name)
		for _, host := range []string{moved, dropped} {
			strays = append(strays, inBackground(func() harness.Reply {
				reply, _ := harness.Send(ctx, n, http.MethodGet, host, "/", "")
				return reply
			}))
		}
	}
	for _, reply := range strays {
		require.Equal(t, http.StatusServiceUnavailable, reply().Status)
	}

	listed := c.Tidewell("ls")
	require.Regexp(t, `\nold +awake`, listed)
	apps, err := c.API(left[0]).SurveyApps(c.Context(), client.AppQuery{})
	require.NoError(t, err)
	require.Len(t, apps.Items, 3)
	require.Contains(t, apps.Lacks, "may be out of date")
	tokens, err := c.API(left[0]).Tokens(c.Context())
	require.NoError(t, err)
	require.Contains(t, tokens.Lacks, "may be out of date")
}

func TestAHomeThatMissedAMoveSendsItsDomainToNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	deployNamed(t, c, "old", "new")
	c.Tidewell("domains", "add", "old", "shop.example")
	home := c.Owner("old")
	require.Equal(t, "old", c.GetPatiently(home, "shop.example", "/").Body)
	pause := func(n *dev.Node) {
		n.Signal(syscall.SIGSTOP)
		c.Eventually(n.Name+" has stopped", func() bool {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
			return strings.Contains(string(status), "\nState:\tT")
		})
	}

	pause(home)
	others := c.Others(home)
	c.Eventually("the domain is removed", func() bool { return c.API(others[0]).RemoveDomain(c.Context(), "old", "shop.example") == nil })
	require.NoError(t, c.API(others[0]).AddDomain(c.Context(), "new", "shop.example"))
	for _, n := range others {
		n.Kill() // with what they had yet to send
	}
	home.Signal(syscall.SIGCONT)
	require.Equal(t, http.StatusServiceUnavailable, c.Get(home, "shop.example", "/").Status, "its cache, its shard and its app are all from before")

	c.Restart(others...)
	for _, n := range c.Nodes {
		require.Equal(t, "new", c.GetPatiently(n, "shop.example", "/").Body)
	}
}
