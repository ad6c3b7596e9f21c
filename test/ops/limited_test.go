package ops

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

// customer has a limited token for an app, both called name, and the app's first release.
type customer struct {
	*client.Client
	name, token string
	change      client.Change
}

func newCustomer(t *testing.T, c *harness.Cluster, name string) customer {
	u := customer{name: name, token: c.Tidewell("tokens", "create", name, "--app", name)}
	u.Client = client.New(c.Nodes[0].API, u.token)
	t.Cleanup(u.Close)
	digest, err := u.UploadFolder(c.Context(), harness.Folder(t, map[string]string{"owner": name}), nil, nil)
	require.NoError(t, err)
	web := []string{"node", "-e", "require('http').createServer((_, w) => w.end()).listen(process.env.PORT)"}
	u.change = client.Change{Code: &client.Code{Bundle: digest, Web: web}, NoStart: true, Home: c.Nodes[1].Name}
	require.NoError(t, u.deploy(c, u.change))
	return u
}

func (u customer) deploy(c *harness.Cluster, change client.Change) error {
	_, err := u.Deploy(c.Context(), u.name, change, nil)
	return err
}

func TestALimitedTokenKeepsToWhatIsItsOwn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"a former owner": aFormerOwnerIsRefused, "a held call": aHeldCallEndsWithItsToken, "open calls": openCallsEndWithTheirToken,
		"files and limits": othersFilesAndHigherLimitsAreRefused, "builds": aBuildIsMeasuredAtItsEnd, "domains": aDomainThatIsServedIsListed,
		"variables": listedVariablesReadBack, "the platform's names": thePlatformsNamesAreTheOperators,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c.With(t))
		})
	}
}

func thePlatformsNamesAreTheOperators(t *testing.T, c *harness.Cluster) {
	u := newCustomer(t, c, "squatter")
	require.ErrorContains(t, u.AddDomain(c.Context(), u.name, "www.other.localhost"), "one of the platform's names")
	require.NoError(t, u.AddDomain(c.Context(), u.name, "www.squatter.localhost"))
	c.Tidewell("domains", "add", u.name, "www.other.localhost")
}

func aFormerOwnerIsRefused(t *testing.T, c *harness.Cluster) {
	former := newCustomer(t, c, "passed-on")
	require.NoError(t, former.Destroy(c.Context(), former.name))
	require.NoError(t, former.deploy(c, former.change), "it may make its own app again")
	require.NoError(t, former.Destroy(c.Context(), former.name))

	next := client.New(c.Nodes[2].API, c.Tidewell("tokens", "create", "next", "--app", former.name))
	defer next.Close()
	_, err := c.API(c.Nodes[0]).Deploy(c.Context(), former.name, former.change, nil)
	require.NoError(t, err)
	_, err = next.Releases(c.Context(), former.name)
	require.NoError(t, err)
	_, releasesErr := former.Releases(c.Context(), former.name)
	for _, err := range []error{
		releasesErr, former.deploy(c, former.change), former.Destroy(c.Context(), former.name), former.Abandon(c.Context(), former.name),
		former.AddDomain(c.Context(), former.name, "former.example"), former.Logs(c.Context(), former.name, 1, false, func(client.LogLine) {}),
	} {
		require.ErrorContains(t, err, "made for another app")
	}
}

func aHeldCallEndsWithItsToken(t *testing.T, c *harness.Cluster) {
	u := newCustomer(t, c, "held")
	// call returns once the node asks for the body, which is after it has checked the token.
	call := func(path, header string) (net.Conn, *bufio.Reader) {
		conn, err := net.Dial("tcp", c.Nodes[0].API)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		fmt.Fprintf(conn, "GET /v1/apps/held/%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\n%s\r\n\r\n", path, u.token, header)
		answers := bufio.NewReader(conn)
		require.Equal(t, http.StatusContinue, statusOf(t, answers))
		return conn, answers
	}
	conn, answers := call("logs?lines=1", "Content-Type: multipart/form-data; boundary=b\r\nContent-Length: 2000000")
	go func() { _, _ = io.WriteString(conn, strings.Repeat("x", 2_000_000)) }()
	require.Equal(t, http.StatusRequestEntityTooLarge, statusOf(t, answers))

	conn, answers = call("releases", "Content-Length: 1")
	c.Tidewell("tokens", "revoke", u.name)
	_, _ = io.WriteString(conn, "x")
	require.Contains(t, []int{http.StatusUnauthorized, http.StatusRequestTimeout}, statusOf(t, answers))
}

func statusOf(t *testing.T, answers *bufio.Reader) int {
	answer, err := http.ReadResponse(answers, nil)
	require.NoError(t, err)
	defer answer.Body.Close()
	return answer.StatusCode
}

func openCallsEndWithTheirToken(t *testing.T, c *harness.Cluster) {
	u, ctx := newCustomer(t, c, "open"), c.Context()
	var calls sync.WaitGroup
	for _, n := range c.Nodes { // the home, and those that forward
		api := client.New(n.API, u.token)
		defer api.Close()
		tunnel, err := api.Dial(ctx, u.name, app.Cache)
		require.NoError(t, err)
		defer context.AfterFunc(ctx, func() { _ = tunnel.Close() })()
		calls.Go(func() { _, _ = io.Copy(io.Discard, tunnel) })
		output, written := io.Pipe()
		calls.Go(func() {
			_, err := api.Run(ctx, u.name, client.Command{Argv: client.Shell("echo; sleep 1000")}, nil, written, nil)
			assert.Error(t, err)
			written.CloseWithError(err)
		})
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	calls.Go(func() { assert.Error(t, u.Logs(ctx, u.name, 1, true, func(client.LogLine) {})) })
	c.Tidewell("tokens", "revoke", u.name)
	calls.Wait()
	require.NoError(t, ctx.Err())
}

func othersFilesAndHigherLimitsAreRefused(t *testing.T, c *harness.Cluster) {
	victim, u := newCustomer(t, c, "victim"), newCustomer(t, c, "curious")
	claim, err := http.NewRequestWithContext(c.Context(), http.MethodPut, "http://"+c.Nodes[0].API+"/v1/bundles/"+victim.change.Code.Bundle, nil)
	require.NoError(t, err)
	claim.Header.Set("Authorization", "Bearer "+u.token)
	answer, err := harness.HTTP.Do(claim)
	require.NoError(t, err)
	defer answer.Body.Close()
	require.Equal(t, http.StatusBadRequest, answer.StatusCode)
	require.ErrorContains(t, u.deploy(c, victim.change), "upload them again")

	u.Client = client.New(c.Nodes[2].API, u.token)
	defer u.Close()
	require.NoError(t, u.deploy(c, u.change), "the app's own files need no upload")
	require.ErrorContains(t, u.deploy(c, client.Change{MemoryBytes: new(int64(900 << 30)), NoStart: true}), "ceiling")

	operator := u
	operator.Client = c.API(c.Nodes[2])
	require.NoError(t, operator.deploy(c, client.Change{MemoryBytes: new(int64(256 << 20)), NoStart: true}))
	u.Client = client.New(c.Nodes[0].API, u.token)
	defer u.Close()
	u.change.MemoryBytes = new(int64(512 << 20))
	require.ErrorContains(t, u.deploy(c, u.change), "ceiling")
	require.NoError(t, u.Destroy(c.Context(), u.name))
	require.ErrorContains(t, u.deploy(c, u.change), "ceiling", "it outlasts the app")
	u.change.MemoryBytes = nil
	for range 2 {
		require.NoError(t, u.deploy(c, u.change))
		releases, err := u.Releases(c.Context(), u.name)
		require.NoError(t, err)
		require.EqualValues(t, 256<<20, releases[0].Limits.MemoryBytes)
		require.NoError(t, u.Destroy(c.Context(), u.name))
	}
}

func aBuildIsMeasuredAtItsEnd(t *testing.T, c *harness.Cluster) {
	u := newCustomer(t, c, "builder")
	u.change.DiskBytes = new(int64(128 << 20))
	for build, want := range map[string]string{"truncate -s 200M big": "disk limit", "mkdir -p " + strings.Repeat("d/", 300): "nested folders"} {
		u.change.Code.Build = client.Shell(build)
		require.ErrorContains(t, u.deploy(c, u.change), want)
	}
}

func aDomainThatIsServedIsListed(t *testing.T, c *harness.Cluster) {
	u, ctx := newCustomer(t, c, "racer"), c.Context()
	var races sync.WaitGroup
	for i := range 30 {
		host := fmt.Sprintf("d%d.example", i)
		require.NoError(t, u.AddDomain(ctx, u.name, host))
		races.Go(func() { _ = u.RemoveDomain(ctx, u.name, host) }) // it may lose
		races.Go(func() { assert.NoError(t, u.AddDomain(ctx, u.name, host)) })
	}
	races.Wait()
	listed, err := u.Domains(ctx, u.name)
	require.NoError(t, err)
	for i := range 30 {
		if host := fmt.Sprintf("d%d.example", i); c.GetPatiently(c.Nodes[0], host, "/").Status != http.StatusNotFound {
			require.Contains(t, listed, host)
		}
	}
}

func listedVariablesReadBack(t *testing.T, c *harness.Cluster) {
	u, env := newCustomer(t, c, "lister"), map[string]string{"A": "a\x1b[0m\uFFFD\u0085"}
	require.NoError(t, u.deploy(c, client.Change{SetEnv: env, NoStart: true}))
	read, err := procfile.ParseEnv([]byte(c.Tidewell("env", "list", u.name)))
	require.NoError(t, err)
	require.Equal(t, env, read)
}

func TestARestartForgetsNoUploadOfALimitedToken(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	limited := client.New(c.Nodes[0].API, c.Tidewell("tokens", "create", "ci", "--app", "shop"))
	defer limited.Close()
	digest, err := limited.UploadFolder(c.Context(), harness.Folder(t, map[string]string{"index.html": "hello"}), nil, nil)
	require.NoError(t, err)
	c.Restart(c.Nodes[0])
	_, err = limited.Deploy(c.Context(), "shop", client.Change{Code: &client.Code{Bundle: digest, Static: "pages"}}, t.Output())
	require.NoError(t, err)
}

func TestAForkLeavesItsOwnCeilingAndNotItsParents(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	site := harness.Folder(t, map[string]string{"index.html": "hello"})
	token := c.Tidewell("tokens", "create", "ci", "--app", "shop,preview")
	cpusOfNewFork := func() float64 {
		fork := c.Command("fork", "shop", "preview")
		fork.Env = append(fork.Env, "TIDEWELL_TOKEN="+token)
		said, err := fork.CombinedOutput()
		require.NoError(t, err, "%s", said)
		releases, err := c.API(c.Live()).Releases(c.Context(), "preview")
		require.NoError(t, err)
		return releases[0].Limits.CPUs
	}
	c.Deploy("shop", site, "--cpus", "1")
	require.EqualValues(t, 1, cpusOfNewFork())
	c.Tidewell("destroy", "preview", "--yes")
	c.Deploy("shop", site, "--cpus", "3")
	require.EqualValues(t, 3, cpusOfNewFork())
	c.Deploy("preview", site, "--cpus", "2")
	c.Tidewell("destroy", "preview", "--yes")
	c.Deploy("shop", site, "--memory", "8G")
	require.EqualValues(t, 2, cpusOfNewFork())

	limited := client.New(c.Live().API, token)
	defer limited.Close()
	_, err := limited.Deploy(c.Context(), "preview", client.Change{MemoryBytes: new(int64(1 << 30))}, t.Output())
	require.NoError(t, err)
	_, err = limited.Deploy(c.Context(), "preview", client.Change{MemoryBytes: new(int64(8 << 30))}, t.Output())
	require.ErrorContains(t, err, "ceiling")
}
