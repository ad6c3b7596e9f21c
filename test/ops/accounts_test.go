package ops

import (
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/api"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
	"tidewell/test/harness"
)

// nameServer answers for TXT records on the loopback.
type nameServer struct {
	addr    string
	records sync.Map
}

func startNameServer(t *testing.T) *nameServer {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &nameServer{addr: conn.LocalAddr().String()}
	server := &dns.Server{PacketConn: conn, Handler: dns.HandlerFunc(func(w dns.ResponseWriter, asked *dns.Msg) {
		answer, name := new(dns.Msg).SetRcode(asked, dns.RcodeNameError), asked.Question[0].Name
		if text, found := s.records.Load(name); found {
			answer.Rcode, answer.Answer = dns.RcodeSuccess, []dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}, Txt: []string{text.(string)}}}
		}
		_ = w.WriteMsg(answer)
	})}
	go func() { _ = server.ActivateAndServe() }()
	t.Cleanup(func() { _ = conn.Close() })
	return s
}

// signUp makes an account, and returns the cluster as its admin sees it.
func signUp(c *harness.Cluster, name string, ceilings ...string) *harness.Cluster {
	c.Tidewell(append([]string{"accounts", "create", name}, ceilings...)...)
	return c.As(c.Tidewell("tokens", "create", "owner", "--account", name, "--role", "admin"))
}

func siteFolder(t *testing.T) string {
	return harness.Folder(t, map[string]string{"index.html": "hello"})
}

func serverFolder(t *testing.T) string {
	return harness.Folder(t, map[string]string{"Procfile": `web: exec node -e 'require("http").createServer((_, r) => r.end()).listen(process.env.PORT)'`})
}

func listedApps(t *testing.T, c *harness.Cluster) (names []string) {
	apps, err := c.API(c.Live()).Apps(c.Context(), client.AppQuery{})
	require.NoError(t, err)
	for _, each := range apps {
		names = append(names, each.Name)
	}
	return names
}

func TestAccountsKeepToWhatIsTheirs(t *testing.T) {
	t.Parallel()
	names := startNameServer(t)
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--proof-dns", names.addr}})
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"every route": everyRouteAnswersEachCallerAsItShould, "names": aNameThatIsUsedAgainBringsNothingAlong, "forks and rewinds": forksAndRewindsStayInTheAccount,
		"the number of apps": deploysAtOnceCannotPassTheCeiling, "settings": eachReleaseIsUnderTheCeilings, "tokens": anAdminManagesOnlyItsOwnTokens,
		"readers": aReaderSeesNoSecret, "domains": func(t *testing.T, c *harness.Cluster) { aDomainNeedsProof(t, c, names) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c.With(t))
		})
	}
}

func everyRouteAnswersEachCallerAsItShould(t *testing.T, c *harness.Cluster) {
	admin, stranger, folder := signUp(c, "table"), signUp(c, "table-other"), siteFolder(t)
	forNames := c.Tidewell("tokens", "create", "table", "--app", "table-app") // while the name is free
	admin.Deploy("table-app", folder)
	made := func(name string, flags ...string) string {
		return admin.Tidewell(append([]string{"tokens", "create", name}, flags...)...)
	}
	expired := c.As(made("expired", "--role", "admin", "--expires", "1s"))
	c.Eventually("the token expires", func() bool { return expired.Command("ls").Run() != nil })
	require.Contains(t, expired.Refused("ls"), "has expired")

	deploys := []token.Action{token.Browse, token.View, token.Inspect, token.Console, token.Change, token.Upload}
	callers := []struct {
		name, token string
		may         []token.Action
		refusal     int
	}{
		{"read", made("read", "--role", "read"), []token.Action{token.Browse, token.View}, http.StatusForbidden},
		{"deploy", made("deploy", "--role", "deploy"), deploys, http.StatusForbidden},
		{"admin of other apps", made("elsewhere", "--role", "admin", "--app", "table-pr-*"), []token.Action{token.Browse, token.Upload}, http.StatusForbidden},
		{"another account", stranger.Token, nil, http.StatusForbidden},
		{"a token for the name", forNames, nil, http.StatusForbidden},
		{"expired", expired.Token, nil, http.StatusUnauthorized},
		{"admin of this app", made("here", "--role", "admin", "--app", "t*-app"), append(deploys, token.Destroy), http.StatusForbidden},
		{"admin", admin.Token, append(deploys, token.Destroy, token.Administer), http.StatusForbidden},
		{"suspended", admin.Token, []token.Action{token.Browse, token.View}, http.StatusForbidden},
	}
	routes := api.Routes()
	routes[api.MetricsPattern] = token.Monitor
	fill := strings.NewReplacer("{name}", "table-app", "{account}", "table", "{host}", "www.table-app.localhost")
	for _, by := range callers {
		if by.name == "suspended" {
			c.Tidewell("suspend", "--account", "table")
		}
		for _, pattern := range slices.Sorted(maps.Keys(routes)) {
			method, path, _ := strings.Cut(fill.Replace(pattern), " ")
			request, err := http.NewRequestWithContext(c.Context(), method, "http://"+c.Nodes[1].API+strings.NewReplacer("{", "", "}", "").Replace(path), nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+by.token)
			answer, err := harness.HTTP.Do(request)
			require.NoError(t, err, pattern)
			require.NoError(t, answer.Body.Close())

			needs := routes[pattern]
			isAboutOwn := by.name == "another account" && (needs == token.Upload || pattern == "GET /v1/apps" || pattern == "GET /v1/caller") || by.token == forNames && needs == token.Upload
			if slices.Contains(by.may, needs) || isAboutOwn {
				assert.NotContains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, answer.StatusCode, "%s: %s", by.name, pattern)
			} else {
				assert.Equal(t, by.refusal, answer.StatusCode, "%s: %s", by.name, pattern)
			}
			if needs == token.Destroy && answer.StatusCode == http.StatusOK {
				admin.Deploy("table-app", folder)
			}
		}
	}
}

func aNameThatIsUsedAgainBringsNothingAlong(t *testing.T, c *harness.Cluster) {
	first, second, folder := signUp(c, "first"), signUp(c, "second"), siteFolder(t)
	first.Deploy("used", folder)
	c.Tidewell("domains", "add", "used", "used.example")
	require.Contains(t, second.Refused("deploy", "used", folder), "another owner")
	require.Contains(t, c.Refused("deploy", "used", folder), "--account first")
	require.Contains(t, c.Refused("deploy", "used", folder, "--account", "second"), "--account first")
	require.Contains(t, c.Refused("tokens", "create", "used", "--app", "used"), "--account first")
	require.Contains(t, second.Refused("deploy", "unused", folder, "--account", "first"), "not of that account")
	require.Empty(t, listedApps(t, second))

	first.Tidewell("destroy", "used", "--yes")
	c.Deploy("used", folder, "--account", "second")
	for _, n := range c.Nodes {
		_, err := first.API(n).Status(c.Context(), "used")
		require.ErrorContains(t, err, "another owner")
	}
	require.Empty(t, listedApps(t, first))
	require.Equal(t, []string{"used"}, listedApps(t, second))
	require.Regexp(t, `used .* account second`, c.Tidewell("ls"))
	require.Equal(t, http.StatusNotFound, c.Get(c.Live(), "used.example", "/").Status)

	second.Tidewell("destroy", "used", "--yes")
	c.Deploy("used", folder)
	require.Contains(t, second.Refused("status", "used"), "another owner")
}

func forksAndRewindsStayInTheAccount(t *testing.T, c *harness.Cluster) {
	longest, name := strings.Repeat("a", 32), "f"+strings.Repeat("o", 61)
	owner, other := signUp(c, longest, "--apps", "3"), signUp(c, "forker")
	owner.Deploy(name, serverFolder(t))
	owner.SQL(name, "CREATE TABLE notes AS SELECT 'first' AS v")
	owner.Tidewell("mark", name, "first")
	owner.SQL(name, "TRUNCATE notes")
	owner.Tidewell("rewind", name, "--to", "first", "--yes")
	owner.Sleep(name)
	require.Equal(t, "image", c.GetPatiently(c.Live(), name, "/").Wake())

	require.Contains(t, other.Refused("fork", name, "stolen"), "another owner")
	_, err := other.API(c.Live()).Fork(c.Context(), "stolen", client.ForkRequest{From: name, At: "first"})
	require.ErrorContains(t, err, "another owner")
	other.Deploy("taken", siteFolder(t))
	require.Contains(t, c.Refused("fork", name, "taken"), "account forker")

	owner.Tidewell("fork", name, name+"a")
	c.Tidewell("fork", name, name+"b")
	require.Equal(t, "first", owner.SQL(name+"b", "TABLE notes"))
	require.Contains(t, owner.Refused("fork", name, name+"c"), "ceiling of 3 apps")
	owner.Sleep(name)
	require.Equal(t, []string{name, name + "a", name + "b"}, listedApps(t, owner))
	require.Equal(t, app.Asleep, c.Status(name).State, "a listing wakes nothing")
	require.Equal(t, []string{"taken"}, listedApps(t, other))
	require.Equal(t, []string{name + "a"}, listedApps(t, c.As(owner.Tidewell("tokens", "create", "few", "--role", "read", "--app", "*oa"))))
}

func deploysAtOnceCannotPassTheCeiling(t *testing.T, c *harness.Cluster) {
	admin, folder := signUp(c, "racer", "--apps", "2"), siteFolder(t)
	var deploys sync.WaitGroup
	failures := make([]error, 6)
	changes, clients := make([]client.Change, len(failures)), make([]*client.Client, len(failures))
	for i := range failures {
		clients[i] = admin.API(c.Nodes[i%3])
		digest, err := clients[i].UploadFolder(c.Context(), folder, nil, nil)
		require.NoError(t, err)
		changes[i].Code = &client.Code{Bundle: digest, Static: app.StaticPages}
	}
	for i := range failures {
		deploys.Go(func() { _, failures[i] = clients[i].Deploy(c.Context(), fmt.Sprint("racer-", i), changes[i], nil) })
	}
	deploys.Wait()
	var winners []string
	for i, err := range failures {
		if err == nil {
			winners = append(winners, fmt.Sprint("racer-", i))
		} else {
			require.ErrorContains(t, err, "ceiling of 2 apps")
		}
	}
	require.Len(t, winners, 2)
	require.Equal(t, winners, listedApps(t, admin))
	require.Equal(t, 2, strings.Count(c.Tidewell("ls"), "racer-"), "a refused deploy keeps no name")

	admin.Deploy(winners[0], folder)
	admin.Tidewell("destroy", winners[0], "--yes")
	admin.Deploy("racer-next", folder)
	require.Contains(t, c.Refused("deploy", "racer-more", folder, "--account", "racer"), "ceiling of 2 apps")
}

func eachReleaseIsUnderTheCeilings(t *testing.T, c *harness.Cluster) {
	admin, folder := signUp(c, "small", "--max-idle", "1m", "--max-memory", "512M", "--max-disk", "20G", "--max-processes", "100"), serverFolder(t)
	for _, above := range [][]string{{"--idle", "2m"}, {"--memory", "1G"}, {"--disk", "21G"}, {"--processes", "101"}} {
		require.Contains(t, admin.Refused(append([]string{"deploy", "small", folder, "--no-start"}, above...)...), above[0]+" is above the account's ceiling")
	}
	current := func() app.Release {
		releases, err := admin.API(c.Live()).Releases(c.Context(), "small")
		require.NoError(t, err)
		return releases[len(releases)-1]
	}
	admin.Deploy("small", folder, "--no-start", "--disk", "20G")
	require.Equal(t, app.Limits{MemoryBytes: 512 << 20, DiskBytes: 20 << 30, Processes: 100}, current().Limits)
	require.Equal(t, "1m0s", current().Idle.String())

	require.Contains(t, admin.Refused("accounts", "set", "small", "--max-memory", "8G"), "only the cluster's own token")
	c.Tidewell("accounts", "set", "small", "--max-memory", "256M")
	admin.Deploy("small", folder, "--no-start")
	admin.Tidewell("rollback", "small")
	require.EqualValues(t, 256<<20, current().Limits.MemoryBytes)
	require.Contains(t, admin.Tidewell("accounts", "show"), "memory 256MiB, disk 20GiB")
	require.Regexp(t, `small +active +1 of 20`, c.Tidewell("accounts", "list"))
	require.Contains(t, c.Refused("accounts", "create", "small"), "another account has that name")
}

func anAdminManagesOnlyItsOwnTokens(t *testing.T, c *harness.Cluster) {
	one, two := signUp(c, "one"), signUp(c, "one-two")
	bob, namesake := c.As(one.Tidewell("tokens", "create", "bob", "--role", "read")), c.As(two.Tidewell("tokens", "create", "bob", "--role", "read"))
	require.NotContains(t, one.Tidewell("tokens", "list"), "one-two/")
	require.Regexp(t, `one/bob +\* .* read`, c.Tidewell("tokens", "list"))
	require.Contains(t, one.Refused("tokens", "revoke", "one-two/bob"), "not of that account")
	require.Contains(t, one.Refused("tokens", "create", "one-two/eve", "--role", "admin"), "bad token name")
	require.Contains(t, one.Refused("tokens", "create", "eve"), "--role")
	require.Contains(t, c.Refused("tokens", "create", "eve", "--app", "shop", "--expires", "1h"), "--account")
	one.Tidewell("tokens", "revoke", "bob")
	require.Contains(t, bob.Refused("ls"), "revoked")
	namesake.Tidewell("ls")

	passing := c.As(one.Tidewell("tokens", "create", "passing", "--role", "admin", "--expires", "1h"))
	require.Contains(t, passing.Refused("tokens", "create", "heir", "--role", "admin", "--expires", "2h"), "would outlast")
	passing.Tidewell("tokens", "create", "heir", "--role", "admin")
	grants, err := one.API(c.Live()).AccountTokens(c.Context(), "one")
	require.NoError(t, err)
	require.Equal(t, "one/heir", grants.Items[0].Name)
	require.NotZero(t, grants.Items[0].Expires)
}

func aReaderSeesNoSecret(t *testing.T, c *harness.Cluster) {
	admin := signUp(c, "readers")
	admin.Deploy("leaky", harness.Folder(t, map[string]string{"Procfile": "web: echo $SECRET; exit 3"}), "--no-start", "-e", "SECRET=sesame")
	reader := c.As(admin.Tidewell("tokens", "create", "eye", "--role", "read"))
	c.Get(c.Live(), "leaky", "/")
	c.Eventually("it fails", func() bool { return admin.Status("leaky").Failure != "" })
	for _, n := range c.Nodes {
		status, err := reader.API(n).Status(c.Context(), "leaky")
		require.NoError(t, err)
		require.Contains(t, status.Failure, "does not show")
	}
	require.Contains(t, reader.Tidewell("ls"), "does not show")
	wakes := func(by *harness.Cluster) string { return string(newPanel(t, by).do("GET /v1/apps/leaky/wakes")) }
	c.Eventually("the wake tells why", func() bool { return strings.Contains(wakes(admin), "status 3") })
	require.Contains(t, wakes(reader), "does not show")
	require.NotRegexp(t, "sesame|status 3", wakes(reader))
	require.NotContains(t, reader.Tidewell("status", "leaky", "--json")+reader.Tidewell("history", "leaky"), "sesame")

	admin.Deploy("visited", serverFolder(t), "--no-start")
	c.GetPatiently(c.Live(), "visited", "/reset/sesame")
	require.Contains(t, admin.Tidewell("status", "visited", "--json"), "sesame")
	require.NotContains(t, reader.Tidewell("status", "visited", "--json"), "sesame")
	for _, denied := range [][]string{{"env", "list", "leaky"}, {"logs", "leaky"}, {"psql", "leaky", "-c", "select 1"}} {
		require.Contains(t, reader.Refused(denied...), "it has the role read")
	}
}

func aDomainNeedsProof(t *testing.T, c *harness.Cluster, names *nameServer) {
	owner, rival := signUp(c, "proven"), signUp(c, "rival")
	owner.Deploy("proven", siteFolder(t))
	rival.Deploy("rival", siteFolder(t))
	about, err := c.API(c.Live()).Account(c.Context(), "proven")
	require.NoError(t, err)
	names.records.Store("_tidewell.example.", about.DomainProof) // above any registered domain
	require.Contains(t, owner.Refused("domains", "add", "proven", "www.proven.example"), about.DomainProof)

	names.records.Store("_tidewell.proven.example.", about.DomainProof)
	require.Contains(t, rival.Refused("domains", "add", "rival", "www.proven.example"), "has not shown")
	owner.Tidewell("domains", "add", "proven", "www.proven.example")
	require.Equal(t, "hello", c.GetPatiently(c.Live(), "www.proven.example", "/").Body)

	c.Tidewell("domains", "add", "rival", "given.proven.example")
	require.Contains(t, owner.Refused("domains", "add", "proven", "given.proven.example"), "belongs to another owner's app")
}
