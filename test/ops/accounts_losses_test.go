package ops

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestAccountsComeBackFromTheArchiveWithTheirOwnAlone(t *testing.T) {
	t.Parallel()
	lost, archive := startArchiving(t, harness.Options{Nodes: 1})
	folder, accounts := siteFolder(t), map[string]*harness.Cluster{}
	for _, name := range []string{"former", "acme", "clash", "empty"} {
		accounts[name] = signUp(lost, name, "--apps", "7")
	}
	accounts["former"].Deploy("blog", folder)
	lost.Tidewell("domains", "add", "blog", "former.example")
	awaitArchived(lost, "blog")
	formerBlog := string(lost.Status("blog").ID)
	accounts["former"].Tidewell("destroy", "blog", "--yes")
	for name, owner := range map[string]string{"blog": "acme", "wiki": "acme", "news": "clash"} {
		accounts[owner].Deploy(name, folder)
		lost.Tidewell("domains", "add", name, name+".example")
		awaitArchived(lost, name)
	}
	reader := accounts["acme"].Tidewell("tokens", "create", "eye", "--role", "read")
	awaitArchived(lost, "shop")
	lost.Nodes[0].Stop(lost.Context()) // which saves the roster

	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	namesake := signUp(c, "clash")
	namesake.Deploy("wiki", folder)
	said := c.Refused("restore-cluster", "--from", archive)
	require.Regexp(t, `news: it belongs to an account called clash`, said)
	require.Regexp(t, `wiki: there is an app called wiki, which belongs to the account clash`, said)
	require.Contains(t, said, "The accounts [clash] and their tokens were left out")
	for name, before := range accounts {
		accounts[name] = c.As(before.Token)
	}
	require.Equal(t, []string{"blog"}, listedApps(t, accounts["acme"]))
	require.Equal(t, []string{"wiki"}, listedApps(t, namesake))
	require.Empty(t, listedApps(t, accounts["former"]))
	require.Contains(t, accounts["empty"].Tidewell("accounts", "show"), "0 of 7")
	require.Contains(t, accounts["clash"].Refused("ls"), "wrong or revoked")
	require.Contains(t, accounts["former"].Refused("status", "blog"), "another owner")
	require.Contains(t, accounts["acme"].Refused("status", "shop"), "another owner")
	require.Contains(t, c.As(reader).Refused("env", "list", "blog"), "it has the role read")
	for host, want := range map[string]int{"blog": http.StatusOK, "former": http.StatusNotFound, "wiki": http.StatusNotFound, "news": http.StatusNotFound} {
		require.Equal(t, want, c.GetPatiently(c.Live(), host+".example", "/").Status, host)
	}

	c.Tidewell("restore-cluster", "--from", archive, "--app", formerBlog, "--as", "old-blog")
	c.Tidewell("restore-cluster", "--from", archive, "--app", "news", "--as", "old-news")
	require.Equal(t, []string{"old-blog"}, listedApps(t, accounts["former"]))
	require.Empty(t, c.Status("old-news").Account)
}

func TestAppsKeepTheirOwnersThroughADirectoryThatWentBackInTime(t *testing.T) {
	t.Parallel()
	c, folder := harness.Start(t, harness.Options{Nodes: 1}), siteFolder(t)
	n, old := c.Nodes[0], harness.TempDir(t)
	former := signUp(c, "former")
	former.Deploy("blog", folder)
	copyShards := func(from, to string) {
		n.Stop(c.Context())
		for _, shard := range []directory.Shard{directory.ShardOfName("blog"), directory.ShardOfKey("account/acme")} {
			require.NoError(t, os.RemoveAll(filepath.Join(to, string(shard.Group()))))
			require.NoError(t, os.CopyFS(filepath.Join(to, string(shard.Group())), os.DirFS(filepath.Join(from, string(shard.Group())))))
		}
		c.Restart(n)
	}
	copyShards(filepath.Join(n.Dir, "groups"), old)
	former.Tidewell("destroy", "blog", "--yes")
	acme := signUp(c, "acme")
	acme.Deploy("blog", folder)
	acme.Deploy("wiki", folder)
	copyShards(old, filepath.Join(n.Dir, "groups"))

	require.Contains(t, c.Tidewell("recover", "--all", "--yes")+c.Tidewell("accounts", "list"), "2 of 20")
	require.Equal(t, []string{"blog", "wiki"}, listedApps(t, acme))
	require.Empty(t, listedApps(t, former))
	require.Contains(t, former.Refused("status", "blog"), "another owner")
}

func TestTheLastReleaseGivesAnAccountsTokensAndAppsToNobody(t *testing.T) {
	t.Parallel()
	last, folder := harness.BinaryAt(t, "53947997"), siteFolder(t)
	c := harness.Start(t, harness.Options{})
	old, current := c.Nodes[0], c.Nodes[1]
	forName := c.As(c.Tidewell("tokens", "create", "ci", "--app", "shop"))
	admin := signUp(c, "acme")
	admin.Deploy("shop", folder, "--node", current.Name)
	c.Deploy("blog", folder, "--node", current.Name)
	patterned := c.As(admin.Tidewell("tokens", "create", "eye", "--role", "read", "--app", "blog", "--app", "shop"))
	old.Stop(c.Context())
	old.Argv[0] = last
	c.Restart(old)

	for _, name := range []string{"shop", "blog"} {
		for _, holder := range []*harness.Cluster{admin, patterned} {
			_, err := holder.API(old).Releases(c.Context(), name)
			require.ErrorContains(t, err, "wrong or revoked")
		}
	}
	_, err := forName.API(old).Releases(c.Context(), "shop")
	require.ErrorContains(t, err, "does not allow")
	_, err = c.API(old).CreateAccountToken(c.Context(), "acme", client.NewToken{Name: "bob", Role: "read", Patterns: []string{"blog"}})
	require.ErrorContains(t, err, "upgrade it")
	c.Eventually("the old node is known as such", func() bool {
		nodes, _ := c.API(current).Nodes(c.Context(), client.NodeQuery{Paging: client.Paging{Prefix: old.Name}})
		return len(nodes) == 1 && nodes[0].Level == 6
	})
	_, err = c.API(current).CreateAccount(c.Context(), client.NewAccount{Name: "early"})
	require.ErrorContains(t, err, "upgraded first")
	c.Deploy("mixed", folder, "--node", current.Name)
	_, err = c.API(current).SetSuspended(c.Context(), "mixed", true)
	require.ErrorContains(t, err, "must run a newer Tidewell", "the old replica would go on serving it")
}
