//go:build long

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestSleepersAreEvenedOutToANewNodeAndKeepTheirImages(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	next := map[string]any{}
	for i := range 16 { // more than the slack
		name := fmt.Sprint("probe-", i)
		deployProbe(t, c, name)
		next[name] = readVisit(t, c.GetPatiently(c.Nodes[0], name, "/visit")).next()
		c.Sleep(name)
	}
	added, err := c.AddNode(c.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		moved := 0
		for name := range next {
			if replicas := c.Status(name).Replicas; len(replicas) == 3 && slices.Contains(replicas, added.Name) {
				moved++
			}
		}
		return moved >= 3
	}, 3*time.Minute, time.Second)
	for name, want := range next {
		reply := c.GetPatiently(c.Live(), name, "/visit")
		require.Equal(t, want, readVisit(t, reply))
		require.Equal(t, "image", reply.Wake())
	}
}
