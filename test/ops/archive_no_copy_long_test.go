//go:build long

package ops

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/client"
	"tidewell/test/harness"
)

func TestAWholeRestoreBringsBackAnAppWhoseNodesWereAllRemoved(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 6})
	c.Tidewell("domains", "add", "shop", "shop.example")
	archiveWord(c, "first")
	awaitDomains(c, 1)
	lost := c.Status("shop").Replicas
	for _, n := range c.Nodes {
		if slices.Contains(lost, n.Name) {
			n.Signal(syscall.SIGSTOP)
		}
	}
	for _, n := range c.Nodes {
		if slices.Contains(lost, n.Name) {
			n.Kill()
		}
	}
	c.Eventually("they are removed", func() bool { return c.Command(append([]string{"remove", "--yes"}, lost...)...).Run() == nil })
	c.Eventually("the directory is whole", func() bool {
		if c.Command("recover", "--all", "--yes").Run() != nil {
			return false
		}
		_, err := c.API(c.Live()).ListArchive(c.Context(), client.ArchiveSource{App: "shop"})
		return err == nil
	})
	lineages, err := os.ReadDir(archive)
	require.NoError(t, err)
	c.Tidewell("restore-cluster", "--lineage", lineages[0].Name())
	require.Equal(t, "word-first", wordsOf(c, "shop"))
	require.Contains(t, c.Tidewell("domains", "list", "shop"), "shop.example")
}
