package ops

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// foundAgain stops all nodes, and has the first one found a second cluster with the arguments that it first had.
func foundAgain(t *testing.T, c *harness.Cluster, namingOnlyItself []string) {
	seed := c.Nodes[0]
	for _, n := range c.Nodes {
		n.Kill()
	}
	require.NoError(t, os.RemoveAll(seed.Dir))
	seed.Argv = namingOnlyItself
	require.NoError(t, seed.Start())
	c.Eventually("it refuses to found a cluster", func() bool { return strings.Contains(seed.LogTail(), "has had members") })
	require.Equal(t, http.StatusServiceUnavailable, c.Get(seed, "hello", "/").Status)

	note := regexp.MustCompile(`delete (\S+) to found`).FindStringSubmatch(seed.LogTail())
	require.NoError(t, os.Remove(note[1]), "as if the machine had been installed again")
	c.Restart(seed)
}

func TestASingleSeedThatIsWipedAndCutOffDeniesNoApp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	seed := c.Nodes[0]
	namingOnlyItself := seed.Argv
	c.Deploy("hello", harness.NodeApp(t, nil), "--no-start")
	require.Equal(t, http.StatusNotFound, c.Get(seed, "other", "/").Status)
	_, err := c.AddNode(c.Context())
	require.NoError(t, err)
	foundAgain(t, c, namingOnlyItself)
	require.Equal(t, http.StatusServiceUnavailable, c.Get(seed, "hello", "/").Status)

	c.Deploy("fresh", harness.NodeApp(t, nil), "--no-start")
	c.Tidewell("destroy", "fresh", "--yes")
	require.Equal(t, http.StatusNotFound, c.Get(seed, "fresh", "/").Status, "the operator has taken it for a new cluster")
}
