package harness

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/examples"
	"tidewell/internal/user/dev"
)

// Folder returns a new folder with the given files, by name.
func Folder(t testing.TB, files map[string]string) string {
	t.Helper()
	dir := TempDir(t)
	WriteFiles(t, dir, files)
	return dir
}

// NodeApp returns a copy of examples/hello, which has pg and ioredis, with the given
// files added or replaced. It runs server.js.
func NodeApp(t testing.TB, files map[string]string) string {
	t.Helper()
	dir := TempDir(t)
	require.NoError(t, examples.UnpackHello(t.Context(), dir))
	WriteFiles(t, dir, files)
	return dir
}

// WriteFiles writes files, by name, under dir.
func WriteFiles(t testing.TB, dir string, files map[string]string) {
	t.Helper()
	for name, content := range files {
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
}

// Command returns a client verb, ready to run against the first live node.
func (c *Cluster) Command(args ...string) *exec.Cmd {
	c.t.Helper()
	cmd := exec.CommandContext(c.Context(), c.Binary, args...)
	cmd.Env = append(os.Environ(), "TIDEWELL_API="+c.Live().API, "TIDEWELL_TOKEN="+c.Token)
	cmd.WaitDelay = Patience
	return cmd
}

// Tidewell runs a client verb that must succeed, and returns its standard output, trimmed.
func (c *Cluster) Tidewell(args ...string) string {
	c.t.Helper()
	cmd, stderr := c.Command(args...), &strings.Builder{}
	cmd.Stderr = stderr
	stdout, err := cmd.Output()
	require.NoError(c.t, err, "tidewell %s\n%s%s", strings.Join(args, " "), stdout, stderr)
	return strings.TrimSpace(string(stdout))
}

// Refused runs a client verb that must fail, and returns all its output.
func (c *Cluster) Refused(args ...string) string {
	c.t.Helper()
	cmd := c.Command(args...)
	output, _ := cmd.CombinedOutput()
	require.Positive(c.t, cmd.ProcessState.ExitCode(), "tidewell %s\n%s", strings.Join(args, " "), output)
	return string(output)
}

// Deploy deploys a folder, and returns once the app answers.
func (c *Cluster) Deploy(name, dir string, flags ...string) {
	c.t.Helper()
	c.Tidewell(append([]string{"deploy", name, dir}, flags...)...)
}

// SQL runs a query through the psql verb, and returns its bare result.
func (c *Cluster) SQL(name, query string) string {
	c.t.Helper()
	return c.Tidewell("psql", name, "-XqAtc", query)
}

// Reply is a whole response.
type Reply struct {
	Status int
	Header http.Header
	Body   string
}

// Wake returns "image", "cold", or "" if the request waited for no wake.
func (r Reply) Wake() string { return r.Header.Get("Tidewell-Wake") }

// JSON decodes a successful reply.
func (r Reply) JSON(t testing.TB, into any) {
	t.Helper()
	require.Equal(t, http.StatusOK, r.Status, r.Body)
	require.NoError(t, json.Unmarshal([]byte(r.Body), into), r.Body)
}

// HTTP never resends a request: net/http does so only on a connection that it has kept.
var HTTP = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true, DisableCompression: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// NewRequest returns a request to an app through a node's proxy. A name with a dot is
// used as the host name as it is.
func NewRequest(ctx context.Context, n *dev.Node, method, name, path string, body io.Reader) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+n.HTTP+path, body)
	if err != nil {
		return nil, err
	}
	if req.Host = name; !strings.Contains(name, ".") {
		req.Host += ".localhost"
	}
	return req, nil
}

// Send makes one request. It is safe on any goroutine.
func Send(ctx context.Context, n *dev.Node, method, name, path, body string) (Reply, error) {
	req, err := NewRequest(ctx, n, method, name, path, strings.NewReader(body))
	if err != nil {
		return Reply{}, err
	}
	resp, err := HTTP.Do(req)
	if err != nil {
		return Reply{}, err
	}
	defer resp.Body.Close()
	content, err := io.ReadAll(resp.Body)
	return Reply{Status: resp.StatusCode, Header: resp.Header, Body: string(content)}, err
}

// Get makes one request, whatever its answer.
func (c *Cluster) Get(n *dev.Node, name, path string) Reply {
	c.t.Helper()
	reply, err := Send(c.Context(), n, http.MethodGet, name, path, "")
	require.NoError(c.t, err)
	return reply
}

// GetPatiently sends the request again for as long as it is refused with 503.
func (c *Cluster) GetPatiently(n *dev.Node, name, path string) (reply Reply) {
	c.t.Helper()
	c.Eventually(name+" answers", func() bool {
		reply = c.Get(n, name, path)
		return reply.Status != http.StatusServiceUnavailable
	})
	return reply
}
