package ops

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// audited returns "TOKEN CALL APP" for each line, the oldest first.
func audited(t *testing.T, c *harness.Cluster, flags ...string) (calls []string) {
	var lines []audit.Line
	require.NoError(t, json.Unmarshal([]byte(c.Tidewell(append([]string{"audit", "--json"}, flags...)...)), &lines))
	for _, l := range lines {
		calls = append(calls, strings.TrimSpace(l.Token+" "+l.Call+" "+l.App))
	}
	return calls
}

func auditOn(n *dev.Node) (text string) {
	pages, _ := filepath.Glob(filepath.Join(n.Dir, "audit", "*", "*"))
	for _, page := range pages {
		content, _ := os.ReadFile(page)
		text += string(content)
	}
	return text
}

func TestTheAuditNamesWhoDidWhatAndHoldsNoSecret(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	admin, other := signUp(c, "acme"), signUp(c, "other")
	bob := c.As(admin.Tidewell("tokens", "create", "bob", "--role", "deploy"))
	bob.Deploy("shop", serverFolder(t), "-e", "KEY=sesame")
	bob.Tidewell("status", "shop")
	bob.Tidewell("env", "list", "shop")
	bob.SQL("shop", "SELECT 'sesame'")
	bob.Tidewell("run", "shop", "echo", "sesame")
	bob.Refused("env", "unset", "shop", "KEY=sesame", "BAD NAME")
	c.Tidewell("fork", "shop", "copy")
	c.Tidewell("logs", "shop")
	require.Contains(t, bob.Refused("audit"), "it has the role deploy")
	other.Refused("destroy", "shop", "--yes")
	admin.Refused("tokens", "revoke", bob.Token) // the whole of it, by mistake
	admin.Tidewell("destroy", "shop", "--yes")
	other.Deploy("shop", siteFolder(t))
	forName := c.As(c.Tidewell("tokens", "create", "ci", "--app", "blog"))
	forName.Deploy("blog", siteFolder(t))

	seen := audited(t, admin, "--app", "shop")
	require.Subset(t, seen, []string{
		"acme/bob deploy shop", "acme/bob read-releases shop", "acme/bob tunnel shop", "acme/bob run shop", "(cluster) fork copy", "(cluster) read-logs shop",
	})
	require.Equal(t, "acme/owner destroy shop", seen[len(seen)-1])
	require.NotContains(t, strings.Join(seen, " "), "other/")
	require.NotContains(t, strings.Join(seen, " "), "show-app")
	require.Equal(t, []string{"(cluster) create-account-token", "acme/owner create-account-token"}, audited(t, c, "--account", "acme")[:2])
	require.Regexp(t, `acme/bob +127\.0\.0\.1 +acme +shop +deploy +code=\w+ set=KEY`, admin.Tidewell("audit", "--token", "bob", "--since", "1h"))
	require.NotContains(t, strings.Join(audited(t, other), " "), "acme/")
	require.Contains(t, other.Refused("audit", "--account", "acme"), "not of that account")
	require.Subset(t, audited(t, c, "--app", "shop"), []string{"acme/owner destroy shop", "other/owner deploy shop"})
	require.Equal(t, []string{"ci deploy blog"}, audited(t, c, "--limit", "1"))

	_, secret, _ := strings.Cut(bob.Token, ".")
	for _, n := range c.Nodes {
		require.NotRegexp(t, "(?i)sesame|"+secret+"|"+c.Token, auditOn(n))
	}

	err := admin.API(c.Live()).AddDomain(c.Context(), "copy", "<b>\x1b[2J\n\u202e=1\t.example")
	require.Error(t, err)
	require.Regexp(t, `\n.*add-domain +host=<b>%1B\[2J%0A%E2%80%AE=1%09.example$`, admin.Tidewell("audit"))
}

func TestALineIsKeptBeforeItsCallActsAndOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true})
	admin := signUp(c, "acme")
	admin.Deploy("shop", siteFolder(t))
	entry := c.Nodes[0]
	c.Arm(entry, "api.audited", "kill")
	require.Error(t, admin.API(entry).Destroy(c.Context(), "shop"))
	entry.Kill()
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Nodes[1], "shop", "/").Status)
	require.Contains(t, audited(t, c), "acme/owner destroy shop")

	require.NoError(t, os.RemoveAll(entry.Dir))
	c.Restart(entry)
	c.Eventually("the empty disk gets the lines", func() bool { return strings.Contains(auditOn(entry), `"destroy"`) })
	for _, n := range c.Others(entry) {
		n.Kill()
	}
	said, err := c.Command("audit").CombinedOutput()
	require.NoError(t, err)
	require.Regexp(t, `(?s)acme/owner .* destroy.*they do not answer`, string(said))
}

func TestNoCallOfACustomerGoesOnWithoutTwoCopiesButTheOperatorsDoes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	admin := signUp(c, "acme")
	admin.Deploy("shop", siteFolder(t))
	fill := func(n *dev.Node) (empty func()) {
		dir := filepath.Join(n.Dir, "audit")
		require.NoError(t, os.MkdirAll(dir, 0o700))
		require.NoError(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "nr_inodes=1"))
		empty = func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }
		t.Cleanup(empty)
		return empty
	}
	var empties []func()
	for _, n := range c.Nodes[1:] {
		empties = append(empties, fill(n))
	}
	require.Contains(t, admin.Refused("destroy", "shop", "--yes"), "could not be written to the audit")
	require.Equal(t, []string{"shop"}, listedApps(t, admin))
	c.Tidewell("suspend", "shop")

	empties = append(empties, fill(c.Nodes[0]))
	c.Tidewell("destroy", "shop", "--yes")
	require.Contains(t, audited(t, c), "(cluster) destroy shop")
	for _, empty := range empties {
		empty()
	}
	c.Eventually("the line is written after all", func() bool { return strings.Contains(auditOn(c.Nodes[1]), `"token":"(cluster)","call":"destroy"`) })
}

func TestALoneSurvivorIsRepairedAndAudited(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	signUp(c, "acme").Deploy("shop", siteFolder(t))
	c.Eventually("all have the line", func() bool { return strings.Contains(auditOn(c.Nodes[0]), `"deploy"`) })
	lost := c.Nodes[1:]
	for _, n := range lost {
		n.Kill()
	}
	c.Eventually("they are removed", func() bool { return c.Command("remove", "--yes", lost[0].Name, lost[1].Name).Run() == nil })
	c.Tidewell("recover", "--all", "--yes")
	c.As(c.Tidewell("tokens", "create", "new", "--account", "acme", "--role", "admin")).Tidewell("destroy", "shop", "--yes")
	require.Subset(t, audited(t, c), []string{"acme/owner deploy shop", "(cluster) remove-node", "(cluster) recover", "acme/new destroy shop"})
}

func TestADrainHandsTheAuditOn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	_, err := c.API(c.Nodes[3]).CreateAccount(c.Context(), client.NewAccount{Name: "acme"})
	require.NoError(t, err)
	c.Tidewell("drain", c.Nodes[3].Name)
	for _, n := range c.Nodes[:3] {
		require.Contains(t, auditOn(n), "create-account")
	}
}
