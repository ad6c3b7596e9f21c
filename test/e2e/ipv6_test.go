package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func aListenerWithOnlyIPv6IsReached(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, map[string]string{"site.js": `require("http").createServer((request, response) => response.end(request.socket.remoteAddress))
	.listen({port: process.env.PORT, host: "::", ipv6Only: true});`}))
	require.Equal(t, "fdff:ffff:ffff::fe", c.Get(c.Live(), name, "/").Body)
	c.Sleep(name)
	reply := c.Get(c.Live(), name, "/")
	require.Equal(t, []string{"image", "fdff:ffff:ffff::fe"}, []string{reply.Wake(), reply.Body})
}
