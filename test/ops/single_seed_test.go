package ops

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestASingleSeedThatIsWipedAndCutOffDeniesNoApp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	seed := c.Nodes[0]
	namingOnlyItself := seed.Argv
	c.Deploy("hello", harness.NodeApp(t, nil), "--no-start")
	require.Equal(t, http.StatusNotFound, c.Get(seed, "other", "/").Status)
	member, err := c.AddNode(c.Context())
	require.NoError(t, err)
	member.Kill()
	seed.Kill()
	require.NoError(t, os.RemoveAll(seed.Dir))
	seed.Argv = namingOnlyItself
	c.Restart(seed)
	require.Equal(t, http.StatusServiceUnavailable, c.Get(seed, "hello", "/").Status)

	c.Deploy("fresh", harness.NodeApp(t, nil), "--no-start")
	c.Tidewell("destroy", "fresh", "--yes")
	require.Equal(t, http.StatusNotFound, c.Get(seed, "fresh", "/").Status, "the operator has taken it for a new cluster")
}
