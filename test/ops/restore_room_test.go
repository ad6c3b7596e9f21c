package ops

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAnAppKeepsItsDiskLimitWhileARestoreLoads(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("shop", serverFolder(t), "--disk", "128M")
	c.SQL("shop", "SELECT 1")
	restore := c.Command("restore", "shop", "-", "--yes")
	dump, err := restore.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, restore.Start())
	_, err = io.WriteString(dump, "--\n-- PostgreSQL database dump\n--\nCREATE TABLE public.t (n int);\n"+strings.Repeat("-- more to come\n", 20_000))
	require.NoError(t, err)
	c.Eventually("the restore loads", func() bool { return strings.Contains(c.Tidewell("history", "shop"), "restore") })

	require.Contains(t, c.Refused("run", "shop", "fallocate", "--length", "200M", "/data/much"), "No space left")
	_, err = io.WriteString(dump, "--\n-- PostgreSQL database dump complete\n--\n")
	require.NoError(t, errors.Join(err, dump.Close(), restore.Wait()))
	require.Equal(t, "0", c.SQL("shop", "SELECT count(*) FROM t"))
}
