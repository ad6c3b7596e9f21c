package compat

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// request goes through the nth node, counting round. header holds names and values in turn.
func request(t *testing.T, c *harness.Cluster, nth int, name, method, path, body string, header ...string) harness.Reply {
	t.Helper()
	req, err := harness.NewRequest(c.Context(), c.Nodes[nth%len(c.Nodes)], method, name, path, strings.NewReader(body))
	require.NoError(t, err)
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := harness.HTTP.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	content, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return harness.Reply{Status: resp.StatusCode, Header: resp.Header, Body: string(content)}
}
