package ops

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestTokensThatAreMadeAtOnceKeepToTheLimit(t *testing.T) {
	t.Parallel()
	const limit = 100
	c := harness.Start(t, harness.Options{})
	c.Tidewell("accounts", "create", "acme")
	create := func(i int) error {
		_, err := c.API(c.Nodes[i%len(c.Nodes)]).CreateAccountToken(c.Context(), "acme", client.NewToken{Name: fmt.Sprint("t", i), Role: "read"})
		return err
	}
	for i := range limit - 1 {
		require.NoError(t, create(i))
	}
	var rivals sync.WaitGroup
	for i := range 30 {
		rivals.Go(func() { _ = create(limit + i) })
	}
	rivals.Wait()
	_ = create(2 * limit) // in case each has seen a rival's, which was then withdrawn
	tokens, err := c.API(c.Live()).AccountTokens(c.Context(), "acme")
	require.NoError(t, err)
	require.Len(t, tokens.Items, limit)
}

func TestAnAccountsAppGetsNoReplicaOnANodeThatCannotBillIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	admin, folder, old := signUp(c, "acme"), siteFolder(t), c.Nodes[3]
	old.Stop(c.Context())
	old.Argv[0] = harness.BinaryAt(t, "53947997")
	c.Restart(old)
	for _, n := range c.Others(old) {
		c.Eventually("the old node is known as such", func() bool {
			nodes, _ := c.API(n).Nodes(c.Context(), client.NodeQuery{Paging: client.Paging{Prefix: old.Name}})
			return len(nodes) == 1 && nodes[0].Level == 6
		})
	}
	for i := range 4 {
		name := fmt.Sprint("site", i)
		admin.Deploy(name, folder)
		require.Len(t, c.Status(name).Replicas, 3)
		require.NotContains(t, c.Status(name).Replicas, old.Name)
	}
	c.Tidewell("suspend", "--account", "acme")
}
